# 1048. Origins that lack a trusted certificate, or a privilege

## A certificate that apps refuse

[A paid link said `tls`](1046-paid-objects-over-tls.md) whenever there was a `--tls-cert`. With a self-signed one, or a link by IP address, an app with no peers then played nothing and said nothing.

| Option | Why, or why not |
|---|---|
| Refuse to start | It would stop a set-up that worked, though a paid origin with no certificate is allowed. |
| Pin the certificate in the link | A renewal would break the link, and a standby has another certificate. |
| Prove the origin by the stream's key, inside TLS | It would protect origins with no certificate too, and is the real cure. It needs a handshake of its own, and was not built. |
| **Say `tls` only if an app would accept the certificate** | Chosen. The origin runs the apps' own verifier as it starts, and otherwise says why not. |

In 8 s such an app played no generation before, and 41 after. Those streams are fetched in the clear, as in 0.4. An expired certificate still gives `tls`, since a renewal cures it.

## The kernel's limit

- A SIGHUP to the origin's process group, which the origin outlives, ended its `nft` and so its limit. `nft` now has a group of its own.
- The table was named by the address alone. An origin that came back before the last one's table had gone could not make its own, and took the old one for it. The name now has the process id.
- If the kernel refused the table, the origin looked for it with two processes a second for ever. It now gives up after a minute.

## Floods

[The audit's origins had begun to set the limit](1043-the-origin-sets-the-kernels-limit.md), which would hide a fault in their own defences. They now find an `nft` that fails, which is the condition that they were tested in before.

**A wrong guess** was that taking `CAP_NET_ADMIN` away would do the same. Linux 7.3 then refuses `SO_ATTACH_FILTER` on a TCP socket, and the origin ignores that error. So the floods had never met an origin with no privilege, as the packaged service is.
The `syn_flood` attack, one run each at a load of about 120 on 32 cores, so that the flood's own rate varied:

| Origin | SYNs | Answers | Fullest second | Played |
|---|---|---|---|---|
| Filters, no limit | 653,280 | 33,949 | 82.3% | 100% |
| Neither | 584,670 | 584,879 | 167.1% | 100% |
| Neither, release 0.4.0 | 162,150 | 162,987 | 129.3% | 100% |
| The script's limit and no filters, as the service has | 174,750 | 106,595 | 94.4% | 96.75% |

That is not fixed. It is a known issue, shown by `syn_pulses_at_an_unprivileged_origin.py`. Giving the service that capability should cure it, but would let it rewrite the firewall.
