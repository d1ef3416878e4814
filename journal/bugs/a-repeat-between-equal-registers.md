# A repeated serial answer was misread where two registers had been equal

**How it showed.** A meter that ignores wider reads held 230 in two registers. They changed to 240 V and 3 kW in a poll whose first answer came twice, and whose second came 1.5 s late. The gateway read 240 kW.
[W20](w20-surprises-on-a-serial-line.md) had left this as a known issue.

**Cause.** A pair of equal answers was distrusted only the first time. After that, 100 ms of silence was taken for proof that no answer was left, though the unit is allowed its whole timeout.
Three siblings failed in the same way: the slow answer comes after the timeout; only the second register changes, so the repeat passes for its old value; and two answers in a row are slow.

**The rule.** An answer that is the same as the one before it may be a repeat, and then the unit may be one answer behind. That lasts from poll to poll, until a marker is answered or the unit is silent for its whole timeout.
Until then a reading that has changed is missing. `modbus/repeats.rs` keeps that state.

| option | outcome |
| --- | --- |
| Distrust an equal pair whose value is new | It passes the known test. But the repeat still passes for an unchanged value, and shifts the reads after the pair. Two registers that move together would never be read. |
| Ask the second of the pair again until it differs | Each equal answer may be one more repeat, so it never ends. |
| Use another function, such as 4 or 8, as the marker | A unit that ignores a wider read may ignore that too. |
| Listen for the whole timeout after every such poll | It is sure within the timeout, and blind beyond it. A steady meter with two zeros would pay in every poll. |
| Ask the last read again, and listen for the whole timeout only if there is news | Chosen. The second question catches one slow answer however late it is, and the timeout catches any number that are within it. |

Only the last was built. The others were reasoned about.

**Cost,** worked out and not measured. Only a unit that takes no marker and has two equal answers in a row pays. A poll with no news takes one request and 100 ms more. One with news takes a timeout more, which is 400 ms by default.
With a timeout of a second or more its changing readings are too old to use, and its outputs fail safe.

**What no driver can tell.** Such a unit gives no sign of which question it answers. If a repeat is followed by two slow answers in a row, the second over twice as slow as the first, an old value can be given once more.
If the second is also later than the timeout, a value can be misread.

**Tests.** `a_repeated_answer_and_then_a_slow_one_mislead_no_meter_whose_registers_have_been_equal` is now plain, with its limits unchanged. The three after it in `readings.rs` are the siblings. All four failed before.
