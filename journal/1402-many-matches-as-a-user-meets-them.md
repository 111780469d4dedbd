# 1402. Many matches, as a user meets them

## Who is told that it is over

A match that has ended signs nothing more, so a latecomer must ask `/NAME/status`. Only `swarmcast watch` did. The asking has moved into the client library, which `watch` and the bindings share.
A removed match answered 404, which says nothing, since a server that is catching up does too. It now keeps a status and nothing else, until its name is used again.
The page asked that status only whether the match was over, and so said "waiting" through an interruption. It now shows what it is told.

## A change of match

`make change-of-match`: Chromium, three paid matches with an edge, a round trip of 40 ms, twelve changes each way, on a busy machine.

| | Medians of two runs | Range |
|---|---|---|
| A new link for the same player, as the 0.77 s of release 0.4 was measured | 758 and 778 ms | 595 to 903 |
| The other match's page | 909 and 1,023 ms | 795 to 1,250 |

The second is over 0.8 s, so that target fails. Where its extra time goes was not traced.

## The guide, and a power cut

The guide's six commands were run on a bare Debian 12 with a `.deb` of a dev build: the two of `apt-get` in a chroot, and the rest after booting it in QEMU, under systemd.
Two lines were added to the config, for Pebble as the authority and for the page, which a dev build lacks. Both matches played, from encoders on RTMPS.

Then ten matches were added and ended over HTTPS, and QEMU was killed at the last answer, which loses all that its kernel had not written. All ten were over after the next boot, and the recording that was checked was intact.

## `make saturday`

Each figure is the worst match's, in the dev profile on a busy machine. Every recording was whole.

| Seed | `on_time` | Slowest start | Takeover; on the edge alone | Most of the cap of 30; of the budget of 16 | A hundred idle streams |
|---|---|---|---|---|---|
| 569859 | 0.9960 | 4.3 s | 2.4 s; 3.3 s | 17.0; 2.3 | 54 MB, 0.058 of a core |
| 757878 | 0.9954 | 7.1 s | 2.2 s; 4.6 s | 17.6; 2.6 | 56 MB, 0.050 of a core |

## Odd input

91 variants of two request bodies and a config file, as editors and people alter them, gave the same result or a refusal. Typing by hand found that `POST /api/tickets` took an array for an object,
named no field in its errors, and signed a ticket that was good for no time. It now shares the reader of `PUT`.
