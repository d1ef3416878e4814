# A switch that had opened by itself was shown as closed

**How it showed.** A `hold` command closed a switch, and ended. The switch opened, and 20 s later SCADA gave it as closed and valid, though its gateway read it five times a second.

**Found by** a tester (a model) who wrote none of the code.

**Cause.** Such a move is no failure, so the driver said nothing of it, and reports had only the last write.

**Fix.** The driver tells the gateway what it reads back once a command has ended. Reports and the history have that value until the next write. To call the output unwritten would have raised an alarm whenever a crew moved a switch.

**Cost.** None. **Test.** The story `scada_shows_an_open_switch_as_closed`, which failed before.
