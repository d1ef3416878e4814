# Breaking the fault rules

A tester (a model) who wrote none of the code tried the rules for order, deaf gateways, latches, keepalives and `keeper recover` on real processes, with programs of its own and its own record at the equipment's socket.
The builds were 69794891 and one from half an hour before it. Grids had 4 to 7 controllers and up to 6 gateways, on a machine with a load of 100 to 260. So a fail-safe under faults was not counted as a finding, and no time was measured finely.

## What is promised

| promise | where | result |
| --- | --- | --- |
| No value mixes revisions, outlasts its readings, or goes back on one. Versions and revisions never fall. | promises.md, failover.md | Held |
| Without a living gateway's `optional` readings, an output is kept, tightened or failed safe. A deaf gateway has an alarm. | gateway.md | **Broken by a schedule** |
| A dead sensor lifts no latch. | language.md | **Broken behind a view** |
| A restart lifts no latch of the device's own. | language.md, CHANGELOG.md | **Broken for a round trip** |
| A long lease slows no stop at a gateway that is in reach. | time.md | **Broken after an outage behind a NAT** |
| `why` gives the reason for a setpoint that is held back. | inspecting.md | It does, but **also calls it wrong** |
| A column that could change a row's meaning is refused. | schedules.md | **Broken by some headers** |
| With a true word, `keeper recover` loses nothing. | keepers.md | Held |
| Everything works at an MTU of 576. | CHANGELOG.md | Held |
| What `1dd232bf` stored opens whole. | stored.md | Held |

## What was tried

- **Seven storms of 150 s.** Each output's digits spelled out the facts and the program's version, both as the shares saw them and as the last rule did, or else the time of each bus's reading. So every write and renewal could be judged by itself, and there were 138,000.
  Two or three nodes at a time were killed, paused, deafened, muted, cut off, or given an old or empty disk, amid about 80 facts, deploys and rollbacks in each storm, with schedules and stops. Three had 1% of loss, two of those an MTU of 576, and one a lease of 6 s.
  Nothing was wrong. But the judge let any `optional` reading be absent, so it could not have found the worst bug below, and it was not itself tried on a planted bug.
- **A deaf gateway and one change,** in 34 cases: another input, column, range or name, a state, a timer, a move, a rollback, 25 facts in a row, restarts of its hosts, and 200 s of deafness. Every change held but the schedule.
- **Fifteen ways to write a latch,** each against dead sensors, a cut, and starts with the same, an old or an empty disk, with and without a leader. Then five moves of a latched or scheduled device.
- **Eight upgrades** with facts, timed facts, overrides, a schedule, latches, a shadow and a historian. They had a keeper and a gateway that were behind, empty disks, a restore, a stop, a held device, six kills during the migration, no leader, or no `take`.
- **`keeper recover`** with a true word, an unsaved stop, an empty disk, bad lists and the wrong role. With a false word, the returning keepers raised the alarm for lost changes, and a fact that was saved meanwhile was set aside.
- **A NAT that forgets in 30 s,** under a lease of a minute: calm, with dead poles, with restarted hosts, and after outages.
- **45 headers** in a schedule and in a `put`.

## What was found

The late stop is still open. The others have fixes by their authors, which the tester has not run.

| what happened | story |
| --- | --- |
| A deaf gateway's voltage held its feeder's cut. Seven seconds after a schedule was saved for any inverter of its site, the hosts did without all its readings, and the others rose from 2 to 10 kW and stayed there. | `a_schedule_drops_a_deaf_gateways_readings_and_lifts_a_cut` |
| A dead sensor raised an inverter from its bus's latch of 1 kW to its fail-safe of 5, because the two rules met in a view. `check` had no warning. | `dead_sensor_lifts_a_latch_behind_a_merging_view` |
| With an empty disk and no leader, a gateway wrote 5 kW over a latch of 1, and took the row from its hosts 50 ms later. | `an_empty_disk_with_no_leader_lifts_a_latch_for_a_moment` |
| After an outage of 8 to 25 s that covered the keepalives, a stop took 10 to 14 s on good links. With no NAT it took 0.08 s. | `a_stop_waits_for_a_keepalive_after_an_outage_behind_a_nat` |
| `why` said "WRONG … Please report this" of a fail-safe that a deaf gateway had rightly caused. | `why_calls_a_held_back_setpoint_wrong` |
| Rows were saved beside `Unit Name` = MW and `denoted_in` = W, and a `put` took both `kw` and `KW`. | None: see [ignored columns](ignored-columns.md) |

The storms found none of these. Each came from one fault and one change, with a value that would visibly loosen.

Three more things were seen, and have no story, since the documents allow them:

- A deploy that only removes an input fails a deaf gateway's neighbours safe, though the readings that it sends would do.
- While a host runs a deaf gateway's circuit, `why` cannot trace its neighbours' setpoints.
- An override did not reach a gateway whose whole area was down at the save and came back with no leader, though a fact from just before it did.

## Not tried

Trees of more than two levels, harsh links, `local` and `wired` gateways, Modbus and SunSpec equipment, clocks that stand still, `hold` commands under faults, a NAT that changes ports, several programs, the console, and going back a release.
The bytes of abridged assignments were not counted. Nor was the fail-safe that an early plan keeps through a restart aimed at, though the storms may have met it.
