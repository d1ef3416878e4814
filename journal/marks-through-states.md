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
- Other latches need hosts, and are [the next section's](#latches-that-no-gateway-can-read-alone).
- **A wrong guess:** that a value and its new fail-safe would always go out in one write. A timer is reset by the answer that lifts its cut, just after the output has
  been given that answer, so the device was written twice. A write that the driver has yet to be handed now takes the new fail-safe.
  A ramp that is below its fail-safe can still have a write that changes only what the equipment reverts to.

## Latches that no gateway can read alone

At first a latch of the bus or of a neighbour, one that was read beside a sensor, and one under no `take` bounded nothing. A second tester (a model) found that a dead sensor then lifted them,
where `1dd232bf` had held them. A warning in `check` was all that we had.

**The rule.** Of a marked output, each binding of a rule that reads a state still counts, if it reads no mark itself and is tighter than the fail-safe.

| option | why not, or what it costs |
| --- | --- |
| The gateway keeps the last value if that is tighter | It depends on history, so the reference cannot judge it, and a latch that is reset meanwhile would stay. |
| A second kind of mark, which leaves a cell its rows | It touches every frame. And it cures only a sensor that nothing but the latch reads, though most programs also curtail by that voltage. |
| A hidden copy of each such rule, as for missing timers | The copy cannot be compared with a fail-safe that an ended timer bounds. |
| The value becomes the fail-safe, which the equipment reverts to | It would then outlive its readings, against promise 2. |
| **The rule's own derivations, run again when the output's cell is marked** | Chosen. It is one mode of a template, with no new cell, frame or message, and costs nothing while all is well. Such an output is always computed at its gateway. While it is marked, all that it reads is busy. |

The differential tests found the one hole, in 3 of their random programs. Below a silent site everything from above is marked, though it may be `optional`, so a latch's value there is the reference's on no cut.
A gateway now takes such a value only from an answer that has been to the root.

A third tester (a model) then merged the latch with a droop in a view, `allowed(I, min …)`, which the dead sensor marked as a whole. A device's own latch passes such a view by being unfolded into the output's rule.
That would have each inverter of a feeder read each of its buses' latches, and a large grid would no longer compile. So each rule on the way is copied into a hidden view instead, which at most doubles it. The unfolding only decides whether that is sound.

**What is left.** With the hosts or the latch's own gateway out of reach, the output has its fail-safe, as in every release. A gateway that starts while it is cut off sees the same whether the bus's latch has tripped or not, and
promise 2 demands the fail-safe in one of those runs. An output with no `take`, other than `limit`, has no tighter side, so it fails safe, and `check` says so.

## Tests

`blind_states.rs` has the ramp, the latch and the timer. It also plays the old meaning and has the judge read it under the new, which gives phantoms.
The story is `dead_sensor_freezes_a_ramp`, and the case is `through-states`.

| changed | why |
| --- | --- |
| The case `second-capacitor`, `gaps`: `switch` of c2 and c3 goes from 1 by rule to `failsafe` | They lack the position or the clock, so their count of operations stands still. They were closing on a count that could be wrong. |
| One in five states of the random programs is now `optional stands` in place of `optional` | So that both meanings are compared. |
| The SQLite oracle passes marks through states, and bounds fail-safes by own rows | It had the old meaning. It takes the list of bounding rules from the language, and works the rest out itself. |
| The case `through-states`: `shared` of four inverters goes from its fail-safe of 2 to 0.1 | A neighbour's state now holds it. The new `shared_up` shows the same marks, on the side where nothing holds. |
| `liftable-latches.rules` and its snapshot are deleted | The warning has gone. |
| The snapshot of `syntax-slips.rules` | It lists the words that may end a declaration. |
