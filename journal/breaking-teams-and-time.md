# Breaking several programs, and declared time

A tester (a model) who wrote none of the code used both on real processes, just after they had landed. The grid had five controllers, three gateways and three inverters
(`rig/grids/shared.py`), and the programs were the tester's own. Each write was noted at the equipment, and set against what `docs/teams.md` and `docs/time.md` promise.

## What was found

"Replayed" means that the tester saw the story pass after its fix. The other fixes came after the last build that the tester had, `69794891`, and rest on their authors' tests.

| promise | what happened | state |
| --- | --- | --- |
| No team loosens another's limit. | A limited key marked a `topology` view that put a bus on another feeder. A crew's override of 0 left that inverter at 10 kW, and said "1 of 1 devices have confirmed it". | Fixed, replayed |
| A stop stops every leased output. | A device whose last claim ended with a fact left the plan at 4 kW, and no stop reached it. One that left during a stop stayed at 0, unseen. | Fixed, replayed |
| No pace delays news. | Under `pace 10 s` a droop's cut from 10 kW to 0 took 6 to 7 s. Under 15 s, four swells of 2 or 3 s got no write at all. | Fixed in `337e44e1` |
| No pace slows a fact. | Under `pace 10 s`, with no fault, a cap was ignored for 3.7 s, and the inverter then failed safe. | The same |
| A schedule's row is obeyed. | Under that pace a step from 8 kW to 1 kW waited for the next wave, and a row of 4 s was skipped. | The same |
| A start is as quick under any lease. | With no leader, a restarted gateway kept 4 kW for 32 s of a 40 s lease, while its voltage was high. | Fixed in `5e2e6f61` |
| The tools tell the truth. | Under a long lease, a cut-off inverter at 10 kW was "presumed" to be at its fail-safe, and after a stop at 0. | Fixed in `61872154` |
| | That gateway was said to be "heard" and to lack its plan. | Fixed, replayed |
| | With a named program, every device whose value a change left equal was `BEHIND` for good. | Fixed, replayed |
| | A program's fail-safe that won beside a lower fail-safe was shown as a rule's value, with no count and no alarm. | Fixed, replayed |
| | A preview said that a tag would lose its effect, though another program still obeyed it. | Fixed in `2cfd23f3` |
| | `why` gives a slow meter's reading of 8 s as some 200 ms old. | Open |
| A fact and a failover are as quick under any lease. | Under `lease 30 s` and a grid-wide maximum, a fact while two poles are cut off in turn fails healthy inverters safe for 1.5 to 7.6 s. It showed in 8 runs of 8, and in none of 48 such turns at 2 s. The cause was not traced. | Open |
| A split loosens no limit. | A tripped latch and an ended timer of `main` are not handed over. The removal's preview does show the rise. | The manual now says so |
| A limited key does harm only by tightening. | Its program can fault on another team's fact, and so have a crew's tag refused. | The manual now says so |

The three faults of the pace needed no failure, only a long pace and a stopwatch. The judges allow the lease and 3 s to converge, which is far longer than any pace.

## What held

- Ten random storms of 230 s: four programs with leases of 2 to 12 s were deployed, removed and rolled back, amid facts, schedules, latches, stops and overrides, while nodes were killed, paused, cut off and
  given old or empty disks. Every storm converged, and no version or revision fell. One value was above the tester's bound, for 0.7 s. That bound had allowed a dead sensor no time to go missing.
- `report --by cause` was within 1.1% of the equipment's own record, for two programs, their two fail-safes and an override. `why --at` named the right cause in seven cases.
- Slow meters went missing before their `fresh`, also behind a cut, and each program by its own. No sample moved a counter twice, through restarts, an empty disk and a failover.
- Under `lease 40 s` no timer ended early, and a dip of 250 ms was seen, at the timer's own gateway and at another.
- A SunSpec timer followed a lease that was shortened, lengthened, and joined by a shorter one. After a power cut with no leader, the inverter had its fail-safe in 3 s.
- A limited key was refused each direct change of another's program, fact, shadow or grid, also by way of `as`, a comment and a file that it uses.
- A named program's latch outlasted a move, a restore, and old and empty disks. Twenty-five odd or wrong declarations were each refused clearly or were harmless.

## Not tried

The console, SCADA and raw API calls with a limited key; NATs and bytes; leases of over a minute; slow meters over Modbus; clocks that stand still; more than one area; and any load.

Four small things have no story. `watch bus` shows only the columns that the first program by name declares. A shadow is said to lack a schedule that only another program reads.
A refused `remove` suggests `--leave OUTPUT=VALUE`, which a removal refuses too. And an inverter that no program has ever claimed is beyond the stop, as its deploy warns, but `stop` says only that it "has not been reached".
