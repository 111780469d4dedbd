# 922. Four more attacks that stay open

None of these is fixed, and each has a marked test. All figures are simulated.

## A crowd among black holes

**How it showed.** It was the control of [another trial](810-three-more-trials.md#witnesses-drawn-by-lot). Twenty browsers are watching, and a hundred more come with thirty black holes. These are the honest viewers' `on_time`, on seeds 1 to 4:

| The other thirty | The first twenty | The hundred |
|---|---|---|
| Are absent | 1.000 on all | 1.000 on all |
| Are honest, and upload 200 kbit/s | 1.000 on all | 1.000 on all |
| Are black holes | 0.999, 0.877, 0.965, 0.953 | 0.999, 0.834, 0.905, 0.871 |

**The cause, as far as we traced it.** The honest have upload for 1.6 streams each, so the swarm cannot also feed thirty who give nothing. If those say so, more viewers wait and nobody skips.
Black holes boast, and so are let in, with others on the strength of their boasts. On seed 3, all but four of the honest were admitted, skips began about 4 s after the crowd had come, and fourteen were shed.
Those who missed most had each dropped 11 to 19 parents for sending nothing.

**What is left to try.** A parent names to its children any child that announces room, whatever trackers think of it. A viewer shuns a defaulter for only 20 s. And a black hole that is discredited is not sent away for that.
We have not measured any change to these.

**Test.** `audit/cases/security/scenarios/a_crowd_among_black_holes_skips.toml`.

## Liars force a takeover

Two of an origin's three children report heavy loss, and the standby takes over. That is the price of [replacing an origin that reaches nobody](583-an-origin-that-reaches-nobody.md), which also has the bound on how often.

**Test.** `liars_who_are_most_of_an_origins_children_cannot_have_it_replaced`, in `hostile`.

## A member that stays on the panel

Beyond a thousand browsers, most stop announcing, and [each is counted for as long as one member of a panel stays](96-one-websocket.md). A member that never leaves keeps its share counted, and newcomers may wait for the places of viewers who have gone.

**Test.** `members_that_stay_on_the_panel_keep_no_tabs_counted_that_have_left`.

## Altered SRT, read once more

We looked again for a fix at the origin, and found none. With AES-CTR, an altered packet is [just what the encoder would have sent for other video](561-the-encoders-path.md), so no check of the packet can refuse it.
With AES-GCM, the packets that give the key for tags away [never reach the origin](808-gcm-can-be-downgraded.md). Checking that the video parses would not help, since an attacker can make changes that parse.
The origin could refuse SRT that does not come through a tunnel, as it [refuses UDP](560-udp-input.md). That would change the default and not the flaw, and we have not done it.
