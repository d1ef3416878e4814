# Timing any program

The plant timed only over-voltage, so the headline of 58 ms was of one program. [The method](../benches/method.md#any-program) now times every reaction of any program.

## The options

| option | why not |
| --- | --- |
| Teach the plant each program's episodes | It cannot be done for a program that nobody has seen. |
| Follow the traces, from a write back to its newest reading | That times only what the system did. An episode that never begins leaves no trace, and benchmarks may run with none. |
| Run the reference at each sample | A grid of 10,000 gateways has 50,000 such moments a second, and a run takes tens of milliseconds. |
| Run it every 200 ms | The error is three times the reaction. |
| **Run it every 200 ms, and halve wherever two runs differ** | Chosen. A step costs a few runs more, and is found exactly. Where everything moves all the time, a budget ends the halving, and the error is given and only ever lengthens a time. |

**Timers and states.** The plant records them as their gateways had them. To run the reference on that would start a timer's episode when the gateway's count ended, and so hide just the delay that is wanted.
A full ideal simulation drifts away from the real states, so no value would match. Instead the reference is run first for the timers' commands, then for the states', and last for the outputs. Each pass replaces only what it can be sure of: when
a timer is due, and the row that a state is told to jump to.

**Readings that may be lacking.** A gateway that goes dark is given up at some time in the next 2 s, so no single ideal is right. The reference is run with and without all such readings, and any value between is accepted.
To keep that doubt for the whole outage would have made the range so wide, with a region cut off, that no step counted.

**Phases** are worked out from the faults and requests, so a scenario needs no marks.

## Checking the timer

`testbed/timing/tests/answers.rs` has these.

- With a fixed delay of 10, 20 or 40 ms to the gateways, the quickest step takes twice that and 0.2 ms.
- On an over-voltage it gives the same start, end and count of inverters as the plant's own timer, to the microsecond.
- Records that are doctored by a known delay, a fail-safe or a stuck timer give just that.

A wrong guess: I expected *every* step to take two hops. At 40 ms one took 171 ms, and at 120 ms both took 265 to 290. The writes showed that the timer was right, and the wait was the product's.
