# W3: a frame of zeros was read as 0 pu, and lifted a curtailment

**How it showed.** An inverter at 1.10 pu, held to 40%, answered for 0.3 s with all zeros but its state, as Fronius units do. It went to full power.
The zeros differed from the frame before, so they even passed for a sign of life. A sleeping inverter, and a `nominal_v` of twice the truth, did the same.

**Cause.** The state was never read, and a voltage had only an upper bound.

**Fix.** `sunspec/measurements.rs` judges each frame, with no I/O, from one table of what differs between models. A frame is void if the device says that it is off, asleep
or faulted, or if it is blank. A void frame is no sign of life either, or a frozen logger that sent zeros now and then would seem to measure. A voltage must be from 0.7 to 1.5 pu.
Register maps get the same: a blank poll, a default range for `voltage(pu)`, and `health` for a state. A blank block of ratings is passed over, and so is a blank block of controls
once the device has shown a scale factor, which would have had 40% written as 0.4%. The reason goes to `status` and `why`.

**Choices.**

| question | options | chosen, and why |
| --- | --- | --- |
| Which states? | All but running and throttled; or only off, asleep and fault. | The second. Inverters stand by when their limit is 0. With a fail-safe of 0 the first would latch them there for good. |
| The lower bound? | 0.5, 0.7 or 0.8. | 0.7. At 1.10 pu, a `nominal_v` of twice the truth gives 0.55, and one between lines gives 0.635, so 0.5 misses both. 0.8 would hide real sags. A `nominal_v` 1.5 times the truth is caught only below 1.05 pu. |
| Model 701 has 0 for "off". | Believe it always; or not when all four state registers are 0 and there is power. | The second. Devices fill what they do not implement with zeros, and one of our own test devices does. |
| Is the reading missing at once? | Withdraw the last; or let it run out. | Let it run out. A glitch of one poll then costs no fail-safe, and the last reading is still a true one. |

**Cost.** A bus whose only sensor is an inverter has no voltage at night. The read of models 101 to 103 is 37 registers and not 24, and that of 701 is 115 and not 107.
An inverter that sleeps at a limit of 0 can still latch at a fail-safe of 0. Believing a sleeper while we hold it at 0 was turned down, since that is just when a stale voltage would lift the cut.

**Test.** `belief.rs` in the drivers' tests, and those of `measurements.rs`. On real processes, 18 kinds of glitch and three wrong `nominal_v` lifted nothing, and 19 odd but sound inverters were controlled.
