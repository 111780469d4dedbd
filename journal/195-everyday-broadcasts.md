# Everyday broadcasts

**The problem.** Every scenario that we had worked on served its audience, and of 360 freshly drawn broadcasts in which everyone could be served, 176 did.
A fix for those nine families could in turn fit only them. [`scripts/everyday.py`](../docs/contributor/simulator.md#everyday-broadcasts) therefore draws more kinds, and
checks a property that needs no expected figure: more means never serve fewer people.

## Families as lists of changes

The first script drew each family by branches on its name, so a mixture of two needed a third set of branches. A family is now a list of changes to a
plain broadcast, and its witness another. The basic nine give the same scenarios as before: we compared 18,000 of them, key by key.

The further families were written before any was run, with their expectations, and none has been altered since. At `9640838`, before the work on the
ledger and on trust, on the first 8 seeds with at most 70 viewers:

| Runs that held, of 8 | Families |
|---|---|
| 8 | `swarm`, `holes`, `edge`, `ladder`; `holes-edge`, `slump-edge`, `relays`, `exodus`, `rush`, `keyframes`, `downlinks`, `uplinks`, `fallback`, `households` |
| 4 to 7 | `campus-holes`, `takers`, `standby`, `buildings`, `standby-edge`, `campus-origin` |
| 0 to 2 | `campus`, `origin`, `slump`, `budget`, `idle`; `campus-ladder`, `holes-ladder`, `outage`, `holes-idle`, `insiders` |

Mixtures found what their parts did not.

- **`holes` and `ladder` each held 8 of 8, and `holes-ladder` held 1,** with a `served` as low as 0.06.
- **`standby-edge` broke the promise of order.** A distant browser played four frames twice at a takeover. It tells two origins' keyframes apart by their
  dates, allowing 400 ms, and its first reading of the origin's clock had erred by more. It needs the origin to die just after a keyframe, which 5,000 soak seeds had not
  shown. With that arranged, 22 seeds of 100 broke the promise. The viewer now allows for its reading's round trip, and none does.

## Monotonicity

**Comparing the drawn broadcasts themselves shows nothing,** since most serve everyone with or without more. So each is first made short of cap, budget and upload.

**Noise.** One more kbit/s of cap changes every later random draw, and a small scarce swarm's `served` then moves by more than any fall worth finding. We weighed:

| Way | Runs for each broadcast | Why not |
|---|---|---|
| A fixed tolerance | 5 | It either raises false alarms in small swarms or misses real falls in large ones |
| A control with 1 kbit/s more | 6 | By chance alone, a variant is the worst of three a third of the time |
| Five seeds for everything | 25 | Most differences are plain gains |
| **One seed, and five fresh ones for each fall** | 5, and up to 10 more for a fall | Chosen. The first seed is left out of the test, since it was picked for being low |

Only the last was built. On 20 broadcasts of four families, the mean gain from each gift was 0 or more in every family, and one fall was confirmed:
in `origin-5`, **adding a small edge lowered `served` by 0.12**.

## In the tests

A broadcast of 400 viewers takes about a minute of processor, so the tests take the first seeds whose audience is small: 12 of at most 20 viewers, or for a ladder 6 of at most 48.
One may miss, and none may have a violation or an `on_time` under 0.97. That catches a family that has broken, not one that misses 5% of the time; `make everyday` is for that.
Only the families that hold are in the tests.

With the ledger and trust by delivery, at `085cd22f`, all nine basic families hold on those small broadcasts, and are in the tests beside `relays`. So do `buildings`,
`takers` and `slander`. `standby` held 11 of 12, and `holes-ladder`, `campus-ladder` and `insiders` 5 of 6. **`outage` held 2 of 12:** when the edge fails, those
with no path wait beside an idle cap.
