# A sample's times

## The problem

A frame had one time, `oldest`. With sensors that report five times a second that is, near enough, four things at once: when the samples were taken, when they were last known to be the newest, when leases run from, and when the frame is due again.
Slow meters pulled those apart, and the first design patched it in two opposite ways. A sample with the default `fresh` kept its true time, so every guard and timer waited for the next report. One with a longer `fresh` was dated as if it were new, so it passed guards that it should not.
Testers found six rows of bugs in that, from a timer that never ended to a cut that was lifted on an old voltage.

## What it is now

| time | what goes by it |
| --- | --- |
| `oldest` | Renewals, and giving a child up. It is unchanged. |
| `leased` | The end of setpoints. It differs from `oldest` only where a timer gives a scope's frames a shorter lease than its setpoints. |
| `as_of` | Order, timers, and each wait for younger readings. Every sample was its sensor's newest then. |
| `taken`, by field | That a report acts only once. |

With quick sensors the last three take no bytes, and nothing that is sent has changed.

## Options

- **Make `oldest` the time of making, and add an end.** That is the cleanest. But every budget of an edge is written in terms of `oldest` and the lease, and was tuned on meters of 1 Hz. It would have moved all of those at once. Not built.
- **Date every frame as of its making, with quick sensors too.** Waits would be up to a tick shorter. It costs four bytes in every frame, and a dead quick sensor would count towards a timer. Not built.
- **Send `as_of` as a fixed distance from `oldest`.** This was the first guess, and is wrong by arithmetic. A link adds a thousandth of the age for drift, so beside a sample of 30 minutes `as_of` would lose 1.8 s at each hop, and no wait would ever end. Each is dated by itself.
- **Have the compiler say which slow inputs each rule reads.** That changes the sealed plans, and cannot help `trip(I) if quick. trip(I) if slow.`, or tell two slow meters apart with one time for the cut. The engine follows the rules that fire instead.
- **Take the latest of all the bindings that give a row.** Twenty meters that are high would then step a state twenty times in a period, where they had stepped it once. So bindings of one rule count together, and the rule with the latest samples wins.

## The model

`gateway/src/models/samples.rs` runs the real sensors, wiring, dates and trail, with one meter, two gateways and frames that may be held up. It tries every run of up to seven reports, moves, restarts and answers, with the meter wired to one gateway or to both.
No value changes on an older report. Three planted flaws each take one back: keeping a sample from before its device left, trusting a device that has just come, and dating a frame by its arrival.
It assumes that a driver sends a report again only if that is the meter's last, and that a report which goes to two gateways reaches both within 0.3 s.

## What it cost

Each is one simulation on `generate lakeshore --controllers 12 --seed 7`, with standard links. `calm` ran for 300 s behind a NAT that forgets in 30 s. None had a fail-safe.
The second column also has the [receipts](bugs/a-blip-lost-a-cut-until-the-next-renewal.md) and the [answered keepalives](bugs/a-stop-waited-for-a-keepalive.md), and the last of those is all that a calm grid shows.

| the mean gateway's B/s | `d9c0dde5` | now |
| --- | --- | --- |
| `calm`, lease 2 s | 348 | 348 |
| `calm`, lease 10 s | 41 | 41 |
| `calm`, lease 60 s | 15 | 17 |
| `field-faults` | 1,108 | 1,114 |
| and its reactions: median, and 99th percentile, in ms | 200, 473 | 194, 447 |
