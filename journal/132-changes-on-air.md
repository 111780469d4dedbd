# 132: Changes on air

## The problem

The moment to raise a cap is when the queue forms, and a restart then costs every viewer seconds and the origin all that it knows of them.

## How the origin is told

| Option | For | Against |
|---|---|---|
| A request to the dashboard | An answer comes back | A token that could only read can now spend money. The change is lost at a restart. |
| SIGHUP | The custom | One more step to forget, and awkward in a container. |
| Watching the config file | What runs is what a restart would run. Certificates already work so. | A file may be caught half written. |

We watch the file, and act once two readings half a second apart agree. It is parsed by the same code as at the start, so there is no second set of rules for a value.
An edit is taken whole or not at all, and an edit to any other option is refused, since to ignore it would leave a surprise for the next restart.

The systemd unit had handed the origin a private copy of its config, which no edit could reach. So an origin's config now lives in its data folder.

## The cap

It is kept in two gates, and sizes the pace, the tracker's budget, the handshakes and STUN. The node's gate starts afresh and empty, so a second that spans the change holds at most one burst and
the higher rate. Measured with tcpdump, six viewers, and a cap of 5, then 20, then 6 Mbit/s: the fullest seconds held 4.74, 7.82 and 5.61 Mbit, and each viewer played 229 generations of 229.

Left as it was: the limit on TCP connections, which is fixed at the start.

## Upgrades

They need nothing new. With both origins restarted in turn under three native viewers, the longest wait was 2.2 s. The origin that leaves does not tell its partner,
which finds out by its silence; a goodbye might save a second of that.
