# 133: Checking a broadcast from outside

## The problem

A closed port, an old link, an encoder that feeds one origin of two, and a full swarm all looked alike to a viewer: "connecting". Worse, a standby with no feed
looks like nothing at all until the day that it is needed.

## Choices

Joining the swarm and reporting what happened is not enough, since the viewer is built to get round failures: it plays with the standby dead and with UDP blocked. So each
server is asked its own questions, and a real viewer runs beside them.

- **UDP** asks for the signed time. One round trip shows that the port is open, which versions are spoken, and that the server holds the link's key. It takes no place in the swarm.
- **A standby's readiness** is in no message. Adding it to the tracker's replies would cost every viewer, and hide it behind a ticket. So the origin has a public `/status` of four fields.
- **A certificate's end** needs no X.509 parser. The handshake is made again with the clock a week ahead.
- **The edge** is asked for an object that cannot exist, once in each origin's name. No cache may keep the answer, so a 404 with our header shows the whole path, and needs no lease. It does not
  show that the cache has the right edge key.

What merely leaves some people worse off, such as no certificate or a strict NAT, is a warning, so that a viewer's exit code means "you cannot watch, or a server is broken". `--strict` is for the broadcaster.

## Tested

In network namespaces, with kernel NATs and firewalls, one fault at a time and then many together: `crates/cli/tests/processes/check.rs`. The tests name every check that may complain,
so a false alarm fails them too. A version mismatch and the messages for a queue are not tested there.
