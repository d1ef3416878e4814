# Under a long lease, a fault kept a new plan from answering by its deadline

**How it showed.** A tester (a model) who wrote none of the code cut two poles off in turn, under `lease 30 s` and a grid-wide maximum, and put a fact each time. Healthy inverters failed safe for up to 8 s.

It was much wider than that story. Twenty simulated runs had seven facts each: on two grids, with facts that change the tree or only its shares, and beside a pole that is cut off or killed or a gateway that is dead.
At 2 s none had a fail-safe. At 30 s seventeen did, for up to 28% of the time, and twelve broke a check. A single dead gateway with `optional` readings was enough.

**Cause.** A plan's deadline is 3.5 s under any lease, but failures are found only at a beat, and the next can be 20 s away.

- A host keeps a dead gateway's last frame for nearly a lease. That frame has the old plan's shares, so the new plan lacks a gateway that counts as alive, and may not do without it.
- A host that is cut off from its parent goes on echoing its gateways, whose answers are good for half a minute. So they try no other host.

**Fix.** From 0.5 s after a new plan has come, while an output is not on it or its answer lacks the living, the gateway asks for younger readings twice a second. It asks every host once its answer is 1.5 s old.
That ends 2 s after the latest deadline. Hosts already give up a child that leaves such requests unanswered, so no message or host has changed. Under the usual lease nothing is sent that was not before.

| variant, each against the first | runs with a fail-safe | a gateway's B/s, with a fact and a fault each 8.5 s |
| --- | --- | --- |
| None | 17 of 20 | 450 |
| From 0.5 s, each 0.5 s, every host at 1 s, and in replaced trees too | 0 of 60 | 692 |
| Not in replaced trees | 0 of 60 | 640 |
| From 0.3 s | 0 of 60 | 733 |
| Every host at 1.5 s | 0 of 60 | 668 |
| Each 0.8 s | 4 of 60 | 662 |
| **Not in replaced trees, and every host at 1.5 s** | 0 of 80 | 625 |

Seed 309000020 then kept a restarted gateway in fail-safe until the next beat. It seems to have held an answer of the old plan, with its outputs already moved on. So an answer that lacks the new plan counts too. That was reasoned from the record, and the seed has since been redrawn.

The first guess was that hosts should call a child whose frame lacks a plan's shares. That was not built, since it would not move a gateway off a host that is cut off and has never had the plan.

**Test.** `a_fact_fails_nothing_safe_beside_a_dead_gateway_or_a_host_that_is_cut_off`, and the story `a_fact_fails_a_total_safe_as_poles_fail_in_turn_under_a_long_lease`.
