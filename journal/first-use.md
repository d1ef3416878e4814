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

The steps that install rustfmt and clippy were read but not run, since the machine had them.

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

Left as it is: an empty program is "well formed".

## A second new user

Again a fresh clone on a busy machine: the two commands, the tutorial on two cores, and then an export limit on a hand-written
grid of five buses, with 17 mistakes between them.

| on two cores that others also used | |
| --- | --- |
| The demo's build, from nothing | 7 min |
| `scripts/test`, from nothing | 29 min, and passed: lints 7.5, building 13, Rust tests 8, console 1 |
| The tutorial's steps | 13 s to install OpenDSS, 17 s for its run of 15, and the rest under 1 s each |

Each mistake in the program's text or in a CSV file's cells was named, most with a fix. These were not:

| what happened | now |
| --- | --- |
| The input was called `volts`. The run waited 20 s, held every inverter at its fail-safe, and exited with 0 and no reason | A warning, at the declaration, of any input that the plant never reports or output that it ignores |
| A line written backwards gave "an earlier row has the same" | It names the column, and shows both rows |
| `V >= 105%` was told how to write a comment | It is told to write 1.05 |
| `poletop watch` wanted a name, and nothing listed them | It lists them |
| `poletop why f1b3`, a bus, was asked "did you mean `f1i3`?" | It says that a bus has no setpoint, and what lists those that have |
| `poletop --help` had 30 commands in no order | Five groups |
| `explain` alone had no `--json`, and `console` took one and ignored it | Both are put right |
| Nothing showed how to call the API | A `curl` line in `docs/keepers.md` |

## A third new user

A fresh clone of 09b83cf, on two cores of a shared machine: the demo (4.5 min to build) and its commands, every step of the
tutorial, and then a feeder export cap on a hand-written grid of three buses, through `check`, `explain`, `sim`, `run` and a
deploy to the demo, with about 90 mistakes. The console and `scripts/test` were not tried. The tutorial printed what it says,
and nearly every mistake was named. These were not:

| what happened | now |
| --- | --- |
| `generate --out` wrote over the hand-written grid, and said nothing | It and `import` refuse without `--replace` |
| With no cap put yet, `explain` left out the capping rule, and said "Met: ... no messages" | It lists the rules that run nowhere, and says that they are not counted. It had also left out some that the compiler runs |
| Deploying a program with no `exempt` ended an exemption in silence | A warning, from the keepers |
| Deploying `powr` for `power`, or `watts` for `kw`, was "Saved", and put 76 inverters in fail-safe | A warning, if the name looks like a slip for one in the last program |
| `fact export_cap(feeder, kw: number)`, with a comma for the `;`, had no warning. A second `put` would leave the first cap there | A warning |
| A scenario's misspelt `put` was "refused" in `sim`, with no reason | The reason, as in `run` |
| `poletop check ... 2>&1 \| head` aborted | A closed standard error is no error in the commands' own messages |
| With a table left undeclared, the fix offered was `inverter: number` | It says to declare the table |
| `F = f1` was told to write `F = F` | It is told to write `"f1"` |

A wrong guess: that a rule which no site fires has no instances. The first version listed rules that the compiler had run.

Left as they are:

- An input that no device has, and that is like no earlier name, deploys with no warning. `why` cannot tell it from a dead sensor.
- Straight after a `put`, `watch limit` gave the new revision in its title, with the old setpoint. The title is the keepers' revision, and the guide now says so.
- Once, 3 s after a deploy that renamed the output, `status` showed a site rehomed, with no fault. The cause was not looked for.
- A grid with no inverters reports that "some devices" had no setpoint.

## A fourth new user

A fresh clone of 7a300ed, on two cores of a shared machine: the demo (5.3 min to build) and its commands, and every step of the
tutorial. Then a last-in, first-off connection queue on a hand-written grid of three inverters, through `check`, `explain`, `sim`,
`watch`, `why`, a shadow, `promote` and `rollback`, and about 80 wrong commands. The console and `scripts/test` were not tried.
The program's seven mistakes of syntax and declaration were each named. These were not:

| what happened | now |
| --- | --- |
| The first in the queue had nobody ahead, so its `sum` had no row, and it stayed at its fail-safe. `check` gave no warning | `check --grid` and `deploy` name a device that no rule can reach |
| `sim` said only that "some devices" had no setpoint | `sim` and `run` name those that no rule ever set |
| A new table could not be deployed to `run --live`. The advice was to `init` the grid, whose addresses were not the run's, and that was saved | A grid with no addresses keeps those in force |
| `rollback` did not say what it had brought back, and a second one brought back the program that the first had removed | It names the program, and the guides say what a second does |
| A shadow listed 10 of 14 differences, with no sign of the rest | It says how to list them |
| `poletop sim my.rules`, `poletop shadow my.rules`, `poletop watch limit inverter=pv1` | Each is told what to write |

Left as they are:

- For a device with no candidate, `why` does not say which row its rules lacked.
- A grid that has addresses, but wrong ones, is saved, unless it moves half the keepers. The rest can then save the correction.
- `delete` of a row that is not there is "Saved", as `docs/language.md` says.

## What had never been run

| | how | result |
| --- | --- | --- |
| The systemd unit | `checks/systemd`: the guide's four lines on a fresh Debian 12 under QEMU | It verifies, runs in its sandbox, comes back after SIGKILL and stops cleanly |
| Installing Chromium | `scripts/test-console` in a minimal Debian 12 chroot, given Node, `node_modules` and the binary | It installed, and 14 of 14 tests passed |
| The OpenAPI document | `openapi-spec-validator`; then 17 live answers against its schemas | **Invalid:** most responses had no description. Fixed; the answers all fit |
| The alerts | `promtool check rules`, and Prometheus 2.42 scraping a controller | All nine evaluate, and each metric that they name is there. Only `ControllerDown` was provoked, as far as pending |
