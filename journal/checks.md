# The checks: believe the plant, and make the traces prove themselves

## The problem

Order, duplicates and convergence can be judged from the plant's record alone. "No older than 2 s", "one revision" and
"no phantom" cannot: a device sees a number, and not the readings behind it. `probe.rules` shows them, but only for itself.

## Traces are claims

Controllers trace *when* each reading of a cut was taken, never its value. The checker finds that very reading in the
plant's record, runs the reference on the cut, and compares. Then it works from the other end: each computed write that
the plant saw must have a trace, and no lease may be longer than its traces explain. Only a kill excuses a missing trace,
and then the case is counted as unchecked.

A trace at first named only a write's version. But a write can be lost with its link, and the next holder then uses the same
version for another value; the checker would have judged the wrong cut. Traces now carry the value too.

## What the first promise means

"Once inputs stop changing for 2 s ... within 3 s" is either 3 s or 5 s after the last change. We take 3 s after a change
of readings, and 5 s after a fault ends or a save is answered. A setpoint must then *stay* right until the lull ends.
Only the columns that the program reads count as inputs.

"Reachable" needs a line too. On harsh links the benchmark allows some fail-safe, so there a setpoint must be right at some
moment in the last second before the deadline, and again in the lull's last 5 s. On links worse than that the lull is unchecked. The limits are in
`convergence/unrest.rs`. While any controller is down the promise says nothing, and nor does the check.

## Cost

Each answer of a root has a cut of its own, and a reference run costs much even for one feeder's readings. So one run takes
a cut from every plan at once, kept apart by the *reference's* scopes. Effort is counted in devices times runs, not in
seconds, so a record gets one verdict on any machine. Small grids are checked in full. Only the comparison with the
reference is ever sampled: ages, revisions and the reality of each reading are summed up once for each choice, for all.

`poletop verify` on the simulated `faults-scattered` scenario (1,000 controllers, 73 s, 3.1 million writes, 15.1 million
with renewals, 1.1 GB on disk), loading included. The machine's load was about 200, and we had under three cores of it:

| budget | compared with the reference | CPU | wall | memory |
| --- | --- | --- | --- | --- |
| 90 million | 84% | 448 s | 173 s | 2.8 GB |
| 35 million, and fail-safes in a hash map (kept) | 57% | 241 s | 94 s | 2.8 GB |

We have not measured it on an idle machine, nor with `--everything`. The largest feeders are sampled most thinly, since they have
the most cuts. A fifth of the first run went on comparing device names, as `Readings` is a tree of strings.

## Each check can fail

`crates/verify/tests/checks` doctors an honest record for each, and asserts that exactly the expected checks fail. We also
planted bugs in the controller, and ran `poletop search --seeds 0..30`, which passes without them:

| planted | seeds that failed | first reported by |
| --- | --- | --- |
| an answer's age ignores the parent's frame | 28 | stale |
| an answer is joined with the newest choice, not the one that it answers | 9 | phantom |
| versions start again after a lapse | 10 | order 8, duplicate 2 |
| writes carry the next revision | 30 | mixed revision 26, stale 4 |
| an unchanged value is written, not renewed | 30 | duplicate |
| fail-safes are left to the device's timer | 1 | convergence |

## A check that we thought was wrong, and was not

The fault search reported a duplicate (seed 4802): on a stalled link a controller sent A, B and A, and B expired on the way, so
the device applied A twice. The controller could not have known, so `5eebeec` made the check excuse that case. That was the
wrong repair: it made the check weaker than the promise. The excuse is gone again, and the fault was mended in the device link,
where a late write now ends the lease before it ([gateway.md](gateway.md)).
