# A missing reading reaches outputs by way of states

**The problem.** A tester (a model) who wrote none of the code ran the manual's ramp and silenced its required sensor. The ramp stood still, as a state must,
and `limit` stayed at 3.56 kW with the source `rule` for as long as the silence lasted. The judge passed it, because the language said so. Every latch, ramp and
integrator had this hazard unless its author also read the sensor in the output's rule.

**The rule.** An output could depend on every required reading that the commands of its states could depend on. Under a `take`, the device's own states and
timers bound the fail-safe, since otherwise the cure would lift every latch whose sensor died. `stands` gives a state its old meaning.

## Where to do it

| option | why not, or what it costs |
| --- | --- |
| At the gateway: a state whose command is `failsafe` goes missing | A state that reads itself, as `fair.rules` does, could then never come back. An `optional` state would be done without, and fail nothing safe. It would also take 3 s more, and the reference could not judge it from one set of readings. |
| An edge from the commands' cell to the state's | Commands are computed on the way down. An output that averages a feeder's states would gather every command at the root. |
| Rewriting the program with a shadow of each view | A shadow needs the skeleton of the live atoms beside it without their marks, so each view would be there three times. |
| **Walking the ground graph, and tying each setpoint to the readings that it finds** | Chosen. It adds nothing to a program whose states read only `optional` inputs, which is four of the six examples that have states. The manual's ramp gains one derivation for each inverter. A state with over three readings behind it gains a flag: two bits in a frame. |

The reference does it in another way, by spreading marks over its skeleton with an edge from commands to states, so the random programs compare two
implementations. Running totals whose order the skeleton decides needed care: their cell reads every row, but passes a mark only to later ones.

**Faults do not pass through a state.** Nearly any arithmetic can fault, so that would have cost `fair.rules` the gathering above. A fault or a disagreement in a state's
rules still only stops that state. Commands are not marked by way of states either, which is what keeps a ring of latches and timers from waiting for itself.

## The bound

The circuit that already bounded fail-safes by schedules now reads states too. The gateway gives it a state's row even while rules see that as missing.
The atom beside a timer is taken to hold, so `limit(I, 0) if hot(I) for 30 s` bounds the fail-safe while the timer shows its end.

- **`limit` with `take max` is not bounded by states.** There the bound would raise the fail-safe, so `limit(I, Rated) if ok(I) for 5 min` would have
  kept full power for ever once its sensor died.
- **With no `take`, a latch bounds nothing,** and a dead sensor now moves its output from the latch's value to the fail-safe. `check` warns of that.
- **Nor does a latch of the bus or a neighbour, or one that is read beside a sensor.** A second tester found that such a latch, which used to hold, was now lifted with no warning.
  `check` now names it. The cure would be to take the safer of the fail-safe and the value on the standing states, where only readings behind states are missing.
  That needs a second kind of mark, which leaves a cell its rows, in the engine, the frames, the reference and the judge. It is not built.
- **A wrong guess:** that a value and its new fail-safe would always go out in one write. A timer is reset by the answer that lifts its cut, just after the output has
  been given that answer, so the device was written twice. A write that the driver has yet to be handed now takes the new fail-safe.
  A ramp that is below its fail-safe can still have a write that changes only what the equipment reverts to.

## Tests

`blind_states.rs` has the ramp, the latch and the timer. It also plays the old meaning and has the judge read it under the new, which gives phantoms.
The story is `dead_sensor_freezes_a_ramp`, and the case is `through-states`.

| changed | why |
| --- | --- |
| The case `second-capacitor`, `gaps`: `switch` of c2 and c3 goes from 1 by rule to `failsafe` | They lack the position or the clock, so their count of operations stands still. They were closing on a count that could be wrong. |
| One in five states of the random programs is now `optional stands` in place of `optional` | So that both meanings are compared. |
| The SQLite oracle passes marks through states, and bounds fail-safes by own rows | It had the old meaning. It takes the list of bounding rules from the language, and works the rest out itself. |
| The snapshot of `syntax-slips.rules` | It lists the words that may end a declaration. |
