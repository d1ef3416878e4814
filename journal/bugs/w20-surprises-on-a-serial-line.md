# W20: a fail-safe waited for a device that answered again, and a serial line could mislead

These were three known issues: [a wait of 2 to 4 s](n-failsafe-waits-after-a-silence.md), [a repeated answer](e12-late-serial-answer.md) and [a stray byte](n-repeat-that-arrives-with-the-next-answer.md).

**A fail-safe that is due is the probe.** Between its polls, which still back off to 2 s, a silent device is tried with its fail-safe 100 ms after each failure, and is waited for 400 ms. A probe gives way to any unit that answers
once it is 100 ms overdue, and there are none behind a bridge that stays busy with a question. For a register map the probe is the write itself. An inverter may have been replaced meanwhile, and a blind write could then set
the wrong registers. So its probe reads the controls together with their model's number and length. That answer proves itself, so it needs no wait for late ones, and the write follows at once.

**A stray byte.** Answers were found by their first byte. `modbus/framing.rs` now finds them by unit, length and checksum, at any offset. The first draft also passed over a unit's answers of other functions. On reading it again, that would
hide the one answer too many which shows that a poll has been shifted, so only a write passes them over.

**A repeated answer.** The port is drained before each question. If it held as much as an answer, the poll is thrown away and made again at once. Fewer bytes are kept, since they may be the start of the answer that would give a shift away.

That does not cure the known issue, in which the real answer comes 3 s after the repeat, and nothing is amiss until then. But a repeat is the same as the answer before it. The options were:

| option | outcome |
| --- | --- |
| Distrust every poll with two equal answers in a row | A meter with two registers at 0 would never be read. |
| Listen for the whole timeout after such a poll | The same meter would be too slow, and its fail-safe would wait. |
| Distrust a poll in which a pair is equal for the first time | Chosen. It costs one poll when two values meet. |

A poll can still be misread if a unit ignores wider reads, two of its registers have been equal, and one of those changes in the very poll in which the other's answer is repeated and a later one is slow.
`known_issue_a_repeated_answer_and_then_a_slow_one_mislead_no_meter_whose_registers_have_been_equal` is expected to fail. What is left to try is to order the reads so that no two equal ones are neighbours, which a map of only two cannot.
It was [fixed later](a-repeat-between-equal-registers.md).

A tester's lines, which spoil 8% of answers, still had two values misread: once where an answer came three times, and once where a late one was overtaken by later ones. In both, the driver had just been surprised and had gone back to trusting at once.
So for 2 s after any lost or unasked answer it listens for 400 ms, and distrusts a newly equal pair even from a unit that takes wider reads.

**A wrong guess.** The test then passed, and took over two minutes. Each poll listened for twice the slowest recent answer, so one answer of 3 s made the next dozens of polls too old. It now listens for twice the slowest of that poll.

**Left.** An inverter on a serial line that has not been heard since its gateway started must still be discovered first, and its first answer may be doubted for up to 2 s.
`known_issue_an_inverter_on_a_serial_line_gets_its_failsafe_as_soon_as_it_first_answers` is expected to fail. What is left to try is to skip that wait during discovery, where a late answer can only be SunSpec's marker.

**Test.** The three tests that were expected to fail are plain, with their limits unchanged. `an_answer_is_found_after_any_stray_byte_and_after_another_units_answer` tries all 256.
