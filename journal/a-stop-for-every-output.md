# A stop stops every leased output

**The problem.** A tester (a model) who wrote none of the code gave the stop to a program that also discharged a battery. The command said that every device had
confirmed it, and exited with 0, while the battery went on at 5 kW. A stop was an override of the one output named `limit`.

**The rule.** `limit` goes to 0. Any other leased output goes to its `stop VALUE`, is left running by `stop none`, and otherwise is kept between 0 and its fail-safe, which counts as stopped only if it is 0.
At first that last kind went to its fail-safe. A second tester showed that the stop then raised a charger that its rules held at 0 for a hot cable (`stop_raises_a_charger_to_its_failsafe`).

**Why it must not simply go to its fail-safe.** A fail-safe is what is safe when nothing is known. During a stop the rules still run, and may know better. Of the three places where a value can be,
the two meanings differ in two, and in both the fail-safe is the worse:

| the rules give, with a fail-safe of 2 | at the fail-safe | between 0 and the fail-safe |
| --- | --- | --- |
| 5 | 2 | 2 |
| 0, for a hot cable | 2: the stop has started a charger | 0 |
| -5 | 2: the stop has reversed the flow | 0 |

With a fail-safe of 0, the only one that counts as stopped, they are the same. A program that wants one exact value says `stop VALUE`.

## Where the values are written down

| option | why not, or what it costs |
| --- | --- |
| The stop lists its outputs and values | It must be the same at every keeper, with no leader and no compile, and fail-safes differ by device. A later deploy's output would need a new piece to arrive before its plan. |
| One override for each output | The same, and lifting them is no longer one act. |
| **Each output's plan has its value, and the stop says nothing new** | Chosen. It costs a byte or so for each output. A new output is covered by the very assignment that brings it, and a stored stop needs no migration. |

The plan can then loosen a stop, so something must prevent that.

| option | why not, or what it costs |
| --- | --- |
| The gateway remembers the value at which it stopped | An empty disk forgets it, and a gateway that was cut off never knew it. |
| **The keepers refuse the deploy** | Chosen. They compare the two plans, which costs one more compile, and only while a stop is in force and the program has such an output. A stop may be saved while a deploy compiles, and that deploy is then judged again. |

A `put` or a `delete` is judged in the same way if such a fail-safe reads any fact (`a_fact_restarts_a_battery_under_a_stop`).

**Limits.** The end of a lifetime can still change such a fail-safe, and the next count says so. A stop that no leader has saved yet holds up nothing.

## Counting

A gateway now answers for each output of each device, and the keeper gives a device the gravest standing of its outputs. `stop none` and `hold` are named, and do not change the exit status,
since the program's author chose them. A fail-safe that is not 0 does, since nobody chose that.

## A fail-safe that ignores a tag

With no `take`, `limit(I, 0) if tag(I)` stops applying when the hosts are lost. `check` only warned, and `--yes` waved the deploy's question through. It is now refused.
The refusal is kept apart from the checks, as a program's `hazards`, because keepers check the stored program again for every fact. A rollback or a restore still only asks.

## Tests

`stops.rs` in the simulator, `stopping.rs` at the keepers, and the story `stop_leaves_a_battery_discharging`.

| changed | why |
| --- | --- |
| The outside check's outputs `probe`, `wide`, `export` and `spare` are declared `stop none` | They are instruments, and its judge expects them to run on through a stop, as they did. |
| In `stops.rs`, an output at -5 with a fail-safe of 2 is stopped at 0, and one with -2 at that | A stop no longer moves an output away from 0. The judge has the same bounds. |
| The search's random programs get a `stop` clause by each output's name, and a `take` where keepers demand one | A random deploy would loosen nearly any other stop, and is rightly refused. They all had `stop none` at first, so the search did not test this rule. |
| The search's output `allowed` has a fail-safe of 0 for -1 | It has no `take`, and was refused for ignoring its schedule. |
| A plan that `switching.rules` makes too large with a live `position` is tried without `topology` | The checks now refuse a live topology before the compiler sees it. |
