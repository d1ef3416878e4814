# Declared ages: slow meters, and what a lease costs

A reading counted for 1.05 s, or 1.5 s if its sensor was slow. So a meter that reports every 5 s left its inverters in fail-safe 89% of the time, and a smart meter was of no use.
This entry is about `fresh`, the judges of declared times, and their costs. The rhythm of an edge under a long lease has an entry of its own.

## How a slow sample is dated

Every time on an edge follows from `Frame::oldest`: when to renew, when to give a child up, and when a lease ends. A sample that is five minutes old cannot be dated truly there.

| option | what came of it |
| --- | --- |
| Date it truly, and give each frame its own expiry. | Not built. About 150 lines read `oldest`, and each would have to choose between the two times. |
| **Hold it:** date it `min(now, taken + fresh - lease)`. | Chosen. No lease can then outlast `fresh`, and no line of the protocol changed. |

A held date is still a true statement: this was the device's newest word at that time. That is all that the proofs of order and the timers need. The time that is held is shortened by a quarter of a percent, for a slow clock.

The plan's `Input` first had `fresh` itself. Seed 200000039 then showed that a host uses a deaf gateway's bare readings under a newer plan, if their inputs are alike. That seed was the judge's mistake, which took the age
from the gateway's revision. But with one `fresh` and a longer lease, a sample that was held for the old lease would outlast its age under the new. So `Input` has the time for which it is held, and two plans that differ in that share no readings.

## When it goes missing

Once its date stands still, a sample holds back every lease of its scope, and every jump and command that waits for younger readings.

| option | what came of it |
| --- | --- |
| Missing 1.5 s after that, under any lease. | Rejected on paper. With the default `fresh`, `lease 60 s` would not serve a meter that reports every 5 s, though its readings may be a minute old. |
| Scale both lives with the lease. | Rejected on paper. A dead 5 Hz sensor would stall its scope's states for 30 s before anything failed safe. |
| **A quick sensor keeps 1.05 s, and a slow one gets half the lease and 0.5 s.** | Chosen. At 2 s both are as they were. A sensor counts as quick only once it has been for a lease less 2 s, so that a meter which reports in bursts is not taken for one. |

Where a timer reads another gateway, hosts give frames up as under the usual lease, so a slow sample has 1.5 s there too. The judge asks only that of any program with a timer.

Each duty applies its own program's ages to one shared sample. The history, `watch` and the gaps in a timer's past go by the longest. So if two programs read one sensor with different ages,
the shorter one's timer sees a gap only while it lasts, and not afterwards in the past. A list of gaps for each sensor would cure that. It was not built.

## One sample acts once

A held date would let `next tap(T + 1) if low(V)` run to the end of its range on one report. With the rule taken out, a count that should have risen at most 6 times in 24 s rose about twice a second.

| option | what came of it |
| --- | --- |
| No new field: wait for `fresh - lease` after each jump, by when every sample must be newer. | Rejected. A meter with a period of 5 min and `fresh 11 min` would allow one step in 10 min. |
| A field in the frame, for every state of the scope. | Rejected. A latch on a quick sensor would wait for a meter that it does not read. |
| **`Frame::held_ms`, and a flag on each output that could depend on a slow input.** | Chosen. The field takes no bytes unless a sample is held. It grows by half a percent at its source, since the clock that dated the jump may be another. |

It is still coarse: an output that reads one slow meter waits for all those of its scope. A `kept` state and a `hold` output also wait for a report after their gateway's start, since they may have acted on the last just before it.

The gateway does not store samples. The plant's meters repeat their last report to a gateway that has missed it, as the manual asks of a client of the socket.

## The judges

Each age is read from the text of the revision's program, and never from a plan or a trace. A cut's summary has the earliest `taken + fresh` of its readings.
That alone would let a long `fresh` hide a long lease, so a grant is also compared with when it was served.

- Convergence gets as much longer as the lease is. Nothing else does: `in_force`, stops and `bystanders` keep their 5 s, and the plant's grace its 2 s, since a lease is to make none of those slower.
- Six doctored records test both sides of each bound. Three planted bugs were tried together: a lease that is 2% long was caught by seed 200000001, and a sample held 100 ms too long and one that acts twice by their simulated tests.

## What the search and real processes showed

Of 300 seeds with declared times, run before a lease could outlast a restart, none was stale, phantom or out of order. 39 had that restart's duplicate, and eight a needless fail-safe or a late change.
In one kind, a device that had moved to another gateway waited for readings from after its handover, and asked for none. At 2 s the next beat had hidden that, and at 20 s it took 11 s.

Real controllers and gateways ran for 12 minutes under `lease 60 s` and `fresh 7 min`, with meters on the socket that reported every 5 min beside sensors at 5 Hz. A count rose once for each report. The second time that was 22 s after the
report, since an equal value is no news. A meter that stopped was missing at an age of 389.5 s.

## Costs

`curtail.rules` on 20 controllers and 198 gateways, standard links, a NAT of 30 s, one simulation each. Figures are megabytes a month for a gateway.

| lease; pace | measured mean (median; most) | `explain` |
| --- | --- | --- |
| calm, 2 s | 870 (853; 1,094) | 887 |
| calm, 10 s | 100 (98; 156) | 96 |
| calm, 60 s; 2 s | 46 (47; 83) | 41 |
| busy, 2 s; 200 ms | 1,703 (1,588; 3,157) | 2,477 |
| busy, 10 s; 1 s | 583 (503; 1,104) | 590 |
| busy, 60 s; 2 s | 370 (325; 692) | 355 |
| busy, 60 s; 200 ms | 1,235 (941; 3,579) | 2,477 |

My first model had busy traffic fall with the pace, and gave 520 and 276 for the two paced rows. News is not paced, so a share for it was fitted to those same runs. The calm rows were not fitted.
The last row is off by two: the model supposes that every reading keeps moving, and a feeder that has settled falls calm. The dearest gateway can be twice the estimate.

`check` warns at six busy hours a day, and says how many the plan has room for. It counts each program alone, since a sum over programs would walk every gateway at each change.
