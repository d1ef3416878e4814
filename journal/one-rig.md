# One rig for every check on real processes

## The problem

Each tester had written a launcher of their own, so that their check would share nothing with the others. By the fourth round there were seven: the black box, the stories, the outside check's `run`, `rest` and `bad-luck`, the IEEE 2030.5 checks, and the keepers' benchmark. With them came three relays, five clients of the gateway's socket, two Modbus devices, two SunSpec inverters, two DNP3 masters and five copies of the `unshare` line. A fix to one reached none of the others. The outside check's copy of a running node's disk allowed for a file being renamed meanwhile, and the black box's, which is in CI, did not.

What has to be independent is the judge, and the rig's knowledge of the product. Starting a process does not.

## The choice

[`testbed/checks/rig`](../testbed/checks/rig/README.md) is the stories' rig, moved up and given what the others could do. It was chosen because over 400 stories import it, and they keep their imports. Each check has a thin layer that says how its grid is laid out and what it records.

| | before | after |
| --- | --- | --- |
| lines in the files that were merged | 2,765 | 2,499 |
| their bytes | 119,558 | 104,222 |
| lines of all these checks, without the stories | 18,045 | 17,794 |

That is a smaller saving than expected. The merged code has types and lines of 120 characters, and much of the old had neither. Most of the checks' lines are episodes and judges.

Some things were left apart on purpose.

- **The black box's relay stays in the checker's process,** though it is the same class. That check excuses only time in which the checker itself was held up. With the relay in another process there would be two kinds of stall to excuse.
- **The black box's equipment notices at once that its gateway has gone.** The stories' equipment notices at its next sample, and stories with slow meters depend on that.
- **The equipment of `run` and of `together`** serves a thousand devices from one loop, and logs every line. It is the recorder of those checks.
- **`control-room`, `arm` and `systemd`** start no cluster themselves. `poletop run` or systemd does.

Three things behave differently. On a relayed link the outside check's loss is now drawn by the relay, and not by nftables, at the same rate. The relay's lateness is measured at each turn, even when it is idle. And all three of its uses wake every 10 ms.

## Runs

All were on four cores of a machine whose load was 150 to 250, with debug builds for the checks that are in CI.

| check | runs | result |
| --- | --- | --- |
| black box | 3 | All passed. The slowest reaction was 0.75 s, against its limit of 1 s. |
| IEEE 2030.5 procedures | 4 | The first failed whole, since conda's Python does not name `CLOCK_BOOTTIME`. The others passed 56 of 56. |
| stories | 4 | The first showed [a real bug](bugs/a-dead-first-host-delays-a-new-plan.md), and one scenario lacked a file in the copy that was run. The second shared its cores with three other checks, and one story's save timed out. The last two, with that bug fixed, passed. |
| `rest` | 1 | 20 of 21. `traffic` misses P22's 2 s, on the old rig too. |
| `run`, `together`, `sep2/faults` | 1 short run each | Passed. A longer `run` was stopped by its time limit. |
| `bad-luck` | about 70 of 194 cases | See below. |

Fifteen `looking_` and two `invented_` cases were among the 51 that shared their cores with three other checks. Twelve of those failed, mostly on timeouts, and they were not run again, so that says nothing either way. The `envelope_` cases had been void since programs whose fail-safe ignores a schedule were refused. **`writing_silences` fails on both rigs:** a SunSpec inverter on a serial line has its fail-safe 2.2 to 2.6 s after it answers again, where the case allows 1.5 s. That was not traced. The other cases passed, though the verdicts of the last few of those 51 were not read.

**A wrong guess.** The story that failed did so in three of its first four runs on the new rig, and in none of three on the old, so the relay was suspected. Twenty more runs gave one failure on the old rig and none on the new. Measuring how much lease was left in every turn, and not only whether any ended, showed the same long tail on both.

## The planted bugs

Ten of the 38 were played, in about 35 minutes of CPU. Most of that was the first build. With `CARGO_INCREMENTAL=1`, a bug in the gateway then costs under a minute.

| bug | caught by |
| --- | --- |
| `declared-lease-too-long` | `stale`, seed 200000001 |
| `held-sample-outlasts-its-fresh` | `stale`, seed 200000014 |
| `held-sample-acts-twice` | its test |
| `lease-too-long` | `stale`, seed 20000002 |
| `state-renewed-too-late` | `convergence`, seed 20000000 |
| `lease-short-on-slow-links` | `convergence`, seed 20000004 |
| `renewal-written-again` | `duplicate`, seed 20000000 |
| `value-changes-on-an-older-cut` | `reversal`, seed 20000002 |
| `serving-before-the-overrides-come` | `overrides`, seed 140000006 |
| `dark-area-casts-doubt-for-ever` | **Nothing, in 593 seeds,** after which it was stopped. It once fell to the third. Since most changes keep their tree, the line that it spoils probably acts less often. The tests of `bystanders.rs` were written for this bug, and were not tried against it. |
