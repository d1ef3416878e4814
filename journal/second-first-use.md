# First use, after gateways and timers

The problem: gateways, states and `for` were new since [the last such trial](first-use.md), and only their authors had used them.
This was one pass in a fresh clone of 24a866f, knowing only the README and `docs/`. Everything was held to two cores with `taskset`,
on a machine with a load of 20 to 30 that was using those cores too. So the times are upper bounds.

## What was tried

| | outcome |
| --- | --- |
| `scripts/demo` | It built in 9 min, and gave its link 4 s later. Every command that it suggests worked. `storm.toml` broke no promise. |
| The console, by `console/tests/tour.js` | Every page opened, with no error from the browser. A killed controller was shown as rehomed in 3.4 s. The tour's last step expects no facts, and timed out on the two that had been put. |
| The tutorial | Every command did what it says. OpenDSS took 15 s to install. |
| A program with delays: hold an inverter down after 5 s over a voltage, until it has been under another for a while | It was right the first time, in `sim` with its pole killed while the timer ran, and on real processes. |
| A gateway in front of pysunspec2's sample IEEE 1547 device, behind a hand-written Modbus server | It worked from `docs/gateway.md`. The registers changed 5 s after the voltage rose, and went to the fail-safe when the gateway was stopped. |
| About 40 mistakes, in programs, grids, `gateway.toml` and commands | Most were named, with their place. The rest are below. |
| `scripts/test` | **Not run.** It takes half an hour on two cores, which there was not. |

The mistakes in programs, grids and `gateway.toml` were tried on a build of 88f3375 while the clone was building.

## Fixed

Nothing blocked for good. These misled, the worst first.

| what happened | now |
| --- | --- |
| `for 500 ms` was answered with "did you mean `s`?", and a fix that made the delay a thousand times longer | It says how times are written, and offers no fix |
| The program's latch was a state, and its limit read only that. With the sensor dead, the inverter stayed at full power | This is as specified, and the language's own ramp does the same. `language.md` now says so, and shows the cure |
| `off(I) if off(I), ...`, the obvious way to write a latch, was accepted in silence and did nothing | A warning, which points to `state` |
| `gateway.md` said to run only the gateways that have equipment. With `hot(F) for 5 s` on a feeder, that left every inverter at its fail-safe | It says to run those that keep a timer too. `why` had named the silent gateway |
| With `nominal_v` at 120 on a 240 V service, the voltage vanished, and nothing said why | The gateway logs it once |
| A bus with `sunspec` and no `nominal_v` was dropped by `init` in silence | A warning |
| With one controller, `init` warned that a crash would stop saves. In truth no save can be made | It says that |
| The documents offered no inverter to try a gateway on | `gateway.md` goes through it with the tests' inverter. That was followed by hand, and no test runs it |
| `V > 1.03 for 5 s` and `hot(I) after 5 s` were asked "is a comma missing?", and `for D s` was told about capitals | Each is shown how to write a delay |
| `testing.md` did not say how to give a timer in a case | It has an example |
| A serial port in the `sunspec` column gave "`` is not host:port", and the example for a bad address had a controller's port | Each says what to write |
| `watch` before the first deploy printed `error: error:` | Once |
| The documents showed "version 16", and the screen 10000000029 | They show and explain the real form |
| The demo raises red alarms within seconds, and its `why --at "1m ago"` finds nothing at first | Its text says both |

A wrong guess: that one controller would do for the shortest example of a gateway. That is how its warning was found.

## Left

- `check` does not warn of an output that a dead sensor leaves where it is, behind a state. The language's ramp and any deliberate
  latch would get the warning too, so it needs a way to say "I mean it". This is the one that most deserves more work.
- `check` and `explain` do not list the gateways with no equipment that a program needs.
- `why` says that a device "sends no such reading" whether it is out of reach, frozen or not believed. Only the gateway's log tells them apart.
- `why` repeats the same readings under each state and timer, so two timers and a latch fill a screen.
- A `rated_kw` of 5 for an inverter that reports 10 kW is not remarked on. The limits in kW were right.
- `init` ignores a column headed `SunSpec`, as it does any unknown column, and accepts a bus whose controller does not exist.
- `poletop gateway` takes a folder, and `poletop node` does not. Given each other's file, they complain of a field, and not of the mix-up.
- For a program with no messages, `explain` lists idle controllers first among "the busiest boards".
- A program's alarms all had high priority, so the demo's routine `full` is as red as `over`.
