# 811. Attacks that three fixes withstood

Each figure is from one run of real programs, on a busy machine.

**[nginx's reserve](802-a-reserve-at-the-edge.md),** with a budget of 50 Mbit/s. The table has the share of an honest address's requests that were served.

| The honest address | Flooders | Before the reserve | With it |
|---|---|---|---|
| An office: 25 a second, or 20 at once | None | 100% | 100% |
| An office: 10 a second, or 10 at once | One | 100% | 100% |
| Four a second | Four, in pulses | 94% | 97% |
| Four a second | Two steady, and two in pulses | 89% | 97% |
| Four a second | Three steady, and one in pulses | 8% | 100% |
| Four at once | Four steady | 0% | 100% |

So pulses can still take the reserve for a moment.

**[A forger's WebSockets](801-a-forgers-websockets.md).** One address sent forged tickets over 900 real WebSockets, while eight buyers in its prefix asked for passes over theirs. Before the fix four had none after 3 s. With it, all had one within 0.03 s.

**[RTMP's rounds](804-two-attacks-of-the-audit.md).** An encoder sent 18 Mbit/s, with and without 15,648 silent connections beside it. A viewer had all 300 frames both times.
