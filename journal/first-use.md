# First use, and the first whole run of the tests

The problem: every part had been tested by whoever wrote it, and nobody had run `scripts/test` whole, or tried the commands
knowing only the README. This was done in fresh clones, on a 32-core machine that others were loading (load 30 to 190), so
the times are upper bounds. "Two cores" is `taskset` on that machine.

## What the whole run found

| failure | cause | fix |
| --- | --- | --- |
| The tests did not compile, and nothing else ran | A test was left behind by a change to heartbeats | Each step now runs whatever came before, and a summary ends the output |
| `full_disks_refuse_saves...`, on two cores | With no leader, `status` gave one keeper's view. It chose the one that had not yet tried to write, so there was no alarm | With no leader, `status` has every keeper's alarms |
| The console's `a link logs in one browser, once` | Removing the code from the address started a second login, whose answer could hide the first's | The code is removed after the answer |
| `the_last_keeper_can_still_look` | The test named a standby that the site no longer has | It names the present one |
| `a_site_with_a_higher_epoch...`, in simulation | Two sites that swapped devices kept taking them back. 12 seeds of 40 failed so, and the test's one seed had passed by luck | A device that is leaving is never claimed again: 0 of 40 |

Three of the five were faults in the system, and each looked at first like a test upset by a busy machine.

## Time and size

`CI=true bash .ci/run` took 9 minutes from nothing, of which the Rust tests were 4. On two cores the Rust tests took 9
minutes and the console's 78 s, once built. A build on two cores was not timed.

| build | `target/` |
| --- | --- |
| A working folder, with incremental files | 6 to 7 GB |
| `CARGO_INCREMENTAL=0`, with the tests built | 3.2 GB |
| And no debug information, as now under `CI` | 1.5 GB |

The console's tests began with `cargo build`, which chose other features than `cargo test` had and so built most things
again: 76 s and 0.5 GB. They now use the tests' binary.

A wrong guess: that the tests which start clusters would need a lock to pass on two cores. Rust's test runner follows the
affinity mask and runs two at once there, which was few enough.

The step that installs Chromium was read but not run, since the machine had it. So were those for rustfmt and clippy.

## As a new user

`scripts/demo` built in under 3 minutes. On two cores it brought a feeder back under its limit in 0.1 to 0.2 s, and
`status`, `put`, `deploy` and `rollback` each answered within 0.2 s. Errors in programs and CSV files were clear: `=<`,
`and`, semicolons, UTF-16, a missing line. These were not:

| what happened | now |
| --- | --- |
| `poletop sim day.toml \| head` aborted | A closed pipe is no error |
| `poletop run storm.toml` said "0 controllers down" each time, since its faults fell between the lines | Each fault is said as it is carried out |
| With `voltages.csv` for `voltage.csv`, `eval` gave only fail-safes, and no reason | A warning |
| An event after the end of the run was dropped in silence | A warning. Refusing it would stop people from shortening a run |
| An inverter rated at -5 kW was simulated | Refused, with its row |
| `controllers = "p1"` was told to choose `keepers`, `leader` or `all` | It is also shown `["p1"]` |
| With no cluster, `status` spoke only of `poletop init` | It names the demo too |
| `docs/operations.md` had nothing on upgrading or on a dead board, and no test ran its examples | Both are added |

Left as they are: an empty program is "well formed"; `poletop --help` lists 30 commands with no groups; and the four lines
that install the systemd unit have never been run.
