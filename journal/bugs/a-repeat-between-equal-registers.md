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

## The second fix

That rule was said to leave only what no driver can tell: a repeat, then a slow answer, then one after the timeout. **That was a wrong guess.** The driver asked the last read again, got the true 3 kW, and threw it away,
since it used the second question only to listen after. So it still read 240 kW.

**The rule now.** While the unit may be behind, each read is asked twice, and the second answer is taken. If the unit is one answer behind, that is the answer to the first question, which was for the same registers.
So one repeat cannot mislead, however slow any number of answers are, and no timing is needed to show it. The timeout of silence stays, against several repeats.
A unit may also be behind once it has ignored a marker, since markers follow late answers and starts.

| option | outcome |
| --- | --- |
| Ask twice, and drop the timeout of silence | Quickest. But an answer that comes three times, which a tester's line has done, would again mislead within the timeout. |
| Always ask twice, with no state | Simplest. It doubles the line's load, and a unit that takes 100 ms becomes too slow. |
| Ask twice only while it may be behind | Chosen. |

**The cost of the first fix** was about 0.5 s of fail-safe whenever two registers fell to 0: the distrusted poll listened for 400 ms, and the next for a timeout more. The first listening is now the usual 100 ms.

**Another wrong guess** was that it could go altogether, since that poll is thrown away anyway. The project's tests passed, and `bad-luck reading_equal` did not. Its meters repeat 6% of their answers, and drop questions that arrive together.
The driver went on asking a unit that was one answer behind, a second repeat put it two behind, and the dropped questions left nothing to hear. So it also listens whenever a read's two answers differ,
and distrusts the poll if the first of them was the same as the answer before it.

| 18 meters for 150 s | misreadings | in fail-safe on a sound line |
| --- | --- | --- |
| Before the first fix | 7 | 3 to 4% |
| The first fix | 0 | 13% |
| Ask twice, with no listening after a distrusted poll | 4 | 0% |
| As it is now, in two runs | 0 | 0% |

**What no driver can tell** is two repeats that are both outstanding, followed by an answer later than the timeout. Suppose that a driver asks each read *n* times and then listens for a time *t*.
Let both registers hold 240, so that it gets 2*n* answers of 240 and then silence. Now let the second hold 3, the first answer be repeated *n* times, and the second register's first answer take longer than *t*.
The bytes and their times are the same. So a driver that ever reads two equal registers of such a unit can be misled, and can only choose *n* and *t*. Here they are 2 and `timeout_ms`.

**Tests.** `a_repeated_answer_and_then_a_slow_one_mislead_no_meter_whose_registers_have_been_equal` is now plain, with its limits unchanged. The three after it in `readings.rs` are the siblings. All four failed before.
The next two are of the second fix and of the cost. Both failed before it.
