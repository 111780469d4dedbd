# Answering from the address that was called

## The problem

An origin on `0.0.0.0` that advertised its host's second address answered from the first, since the kernel picks a source by route. Every
NAT dropped the answers, so nobody at home could play. Hosts with a floating address, or with IPv6 privacy addresses, are all like this.

## Choices

| | Against it |
|---|---|
| Bind to the advertised address | Behind a cloud's one-to-one NAT the host does not have it, and viewers on the LAN call another |
| A socket for each address | Addresses come and go, and the send path would need a socket for each datagram |
| Carry the local address through the core, as QUIC does | Every table of peers would grow, for a case that most hosts do not have |
| **Remember it in the socket** | A table that strangers can fill |

The socket reads each datagram's destination, and sets the source of replies to that peer. The table stays empty until someone calls an
address that the kernel would not have picked, so a host with one address pays nothing. It keeps a byte for each peer under a secret
hash, and forgets after one to two minutes, or sooner under a flood. The first address stays while it is in use, so a forged datagram
cannot divert a viewer's stream.

Only servers do this. A viewer that changes networks must not cling to its old address.

The test runs a viewer behind the kernel's NAT against an origin with two addresses in each family.

## Certificates

A certificate and its key are read again whenever either file changes. A pair that does not match, as in the moment between a renewal's
two writes, is reported and the old one stays. We poll the files' contents rather than wait for a signal or for `inotify`, because renewal
tools and Kubernetes replace symbolic links, and a signal is one more thing to set up.
