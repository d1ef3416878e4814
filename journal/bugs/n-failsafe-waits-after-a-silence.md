# After a silence, an inverter on a serial line waits 4 s for its fail-safe

**How it showed.** A model 123 inverter on a serial line was silent for 4.5 s. It got its fail-safe 4.3 s after it could answer again. A device with a register map got it after 2.3 s.

**Found by** a tester.

**Cause.** Two waits add up. A device that keeps failing is tried only every 2 s. And one that has not been heard for 3 s must say what it is before it is written, but its first answer
may be a late one to an earlier question, so it is not read for up to 2 s more.

**Open.** No fix was tried. To ask more often takes the line from the unit's neighbours, and to write sooner could set the wrong registers of a device that has been replaced.
What is left to try is to ask first for a length that no open question had, so that the answer needs no doubt.

**Test.** `known_issue_an_inverter_on_a_serial_line_gets_its_failsafe_as_soon_as_it_answers_after_a_silence` is expected to fail. It always shows the first wait. The second depends on which questions went unanswered.

**Later.** What was left open here is taken up in [W20](w20-surprises-on-a-serial-line.md).

**Last.** An inverter that had never answered still waited 2 s, since it has no known model to ask for. Now any answer whose shape no doubted question had ends the doubt, because a unit answers in order.
The search for the marker asks for five registers after a doubted two. The fail-safe then came 0.6 s after the inverter was switched on.
The tests are `an_inverter_on_a_serial_line_gets_its_failsafe_as_soon_as_it_first_answers`, with its limit unchanged, and `an_answer_of_another_shape_ends_the_doubt`.
