# A switch that never closed was shown as closed

**How it showed.** A `hold` switch acknowledged a command and stayed open, as one under local control does. Once the command had ended, SCADA gave it as closed and valid, for good.

**Found by** a tester (a model) who wrote none of the code.

**Cause.** An ended command counted as written if it had been acknowledged, since [what is read back](an-open-switch-was-shown-as-closed.md) is shown from then on. But a register that has never followed a write is not believed, so nothing replaced the command's value. So it was with a register that refuses to be read.

**Fix.** In both cases the output stays `unwritten` until its register is seen to move. To show the register's 0 instead was weighed: some read 0 whatever is in force, and a closed switch would then be given as open and valid.

**Cost.** Such an output's alarm outlasts its command. A momentary contact needs `read_back = false`.

**Tests.** `a_switch_is_not_called_written_after_its_command_has_ended_unless_it_has_been_read_to_follow`, and the story `scada_shows_a_switch_that_never_closed_as_closed`.
