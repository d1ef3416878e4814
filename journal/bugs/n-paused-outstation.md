# An outstation that had been paused saved a command long after its master gave up

**How it showed.** One of two outstations was paused with a command unread. The master gave up, and the other outstation confirmed a newer command.
The first woke 25 s later, and saved the old one over it.

**Found by** a tester.

**Cause.** A command's time ran from when it was read.

**Fix.** The outstation looks at each socket every 50 ms, and at its listeners more often. It dates what it finds from the last look that emptied the socket.
That is never later than the arrival. The time of reading still puts the commands to one point in order.

**Cost.** A command has up to 0.1 s less than `save_within_s`. A new connection waits up to 10 ms, and the outstation wakes while it is idle.

**Test.** `a_commands_time_runs_while_it_lies_unread` and `bytes_are_dated_from_the_last_look_that_emptied_the_socket`.
