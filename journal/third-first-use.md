# First use, after several programs and declared time

A tester (a model) who wrote none of the code used b5bc20b6 from its documents, before reading any source.

## What was tried

| what | outcome |
| --- | --- |
| The build of `scripts/demo`, in a fresh clone | It took 692 s and 2,434 s of CPU, on 32 cores at a load of 90 to 210. That is 20 minutes on two cores, or less on an idle machine. It was not timed on two. |
| The demo, the tutorial and `scripts/demo-sep2` | All worked as written. The last took 107 s, with installing its client. |
| The console, in Chromium | Every page opened with no error. Ids and text that look like HTML were shown as text. |
| The packages for x86-64, in a fresh Debian 12 with no source tree | Three keepers, a pole, a SunSpec gateway and the historian ran as the user `poletop`, and another user operated them. systemd was not running there. |
| Two programs written from the manual alone, with a limited key each | A `hold` output, a timer, a `kept` trip, a schedule, a slow meter, a shadow, a removal, the stop and a restore all did what the manual says. So did the timer through a gateway's crash, and the trip through the loss of its disk. |
| Files with byte-order marks, CRLF and semicolons, and ids such as `=1+1`, `007` and `Müller, J.` | No value was wrong, and nothing was lost. |
| About 60 mistakes in programs and commands | Each that was refused was refused at once. Two errors gave no help. |

## What was wrong

- [`poletop-edge` was over its size](the-size-of-the-edge.md), and the package lacked the IEEE 2030.5 server's unit.
- The page on gateways had lost its commands to install one, which `testbed/checks/systemd` follows.
- The changelog did not tell owners of narrow links that traffic has grown.
- `shadow` said that a `hold` output with no value did not exist, and a warning of `check` that one would fail safe.
- `why inverter/i7` denied that there was such a device, and a no-break space in a program was shown as an unexpected blank.
- `why` explained a missing timer by *atom* and *dip*, which the manual no longer has.
- The manual did not say that `trust_clock` needs a restart, how a date with points is read, or what `#file` and a link's ceiling are.

`why` prints the same readings again for each of a device's states and timers, and `watch` lists states and schedules as inputs. Those were left.
