# 74: The encoder's port and the player's

## RTMP

Mangled commands made `rml_rtmp` panic, its AMF decoder needed a 16 MiB stack for each stranger, and a flood of connections kept the
real encoder out for 14 s, because the oldest of 64 strangers was dropped for each new one, whoever that was.

| Option | Judgement |
|---|---|
| Catch the library's panics | Leaves a thread and 16 MiB for each stranger, and recursion that only a byte limit bounds |
| `scuffle-rtmp` | Allocates what a message claims to hold ([entry 50](50-ingest.md)) |
| Our own session | A publisher needs three commands answered. Their name, number and key come before any AMF object, so none is ever parsed |

We wrote our own: 400 lines with no I/O and no recursion, and a fuzz target. One thread serves everyone who has not shown the key. Room
in its table, and handshake replies, are shared fairly among prefixes, the last publisher's first. `make audit` replaces the encoder
during floods of 3,000 silent connections a second and of 1,000 handshakes a second.

At first the kernel's answers to those SYNs took the wire to 136% and 110% of the cap. So each connection is now charged to the
[strangers' budget](70-one-budget-for-strangers.md), and a prefix that is over its share is filtered out. The fullest second is
95% of the cap, and the stream pauses for 0.1 s. The port keeps its own accept loop, since the common one makes a newcomer wait for
a free place, where the encoder must displace somebody.

A flood from the encoder's own prefix can still keep it out. A firewall rule is the remedy for that.

## A viewer's port

Any web page could read a paid stream from `127.0.0.1:7380`, by pointing its own name at loopback. A request is now refused if its
`Host` is a name that a site could own, or its `Origin` was not given with `--allow-origin`; allowed sites get CORS headers. A secret in
the path would also have worked, but nobody can type one into a television.

## Why HLS did not move to axum

The endless stream and HLS share a port, so that people are told one address. The stream must write each generation whole by its
deadline or not at all, which takes the socket itself; hyper buffers what it is given. So axum could only sit behind our own accept
loop and request parser, as a second server, and would bring tokio into every viewer. What it offered was CORS, which is now ten lines;
keep-alive, which saves a handshake every two seconds on a home network; and ranges, which no player tested has needed.

The playlist's target duration is now fixed, as RFC 8216 demands, and segments are cut to fit it.
