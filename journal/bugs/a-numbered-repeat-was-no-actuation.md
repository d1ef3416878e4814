# A numbered repeat was marked as no actuation

**Found by** a tester (a model) who wrote none of the code.

**How it showed.** An operator repeated a command to a switch on the driver socket, by a higher number, while its client was away. The client was sent it with `new: false`, and did nothing. So it was if the gateway restarted just then.

**Cause.** Whatever stood when a client connected was taken to be in force already. And nothing recorded which number a client had last been sent.

**Fix.** A command that no client has had keeps its own mark. A numbered one is recorded before it goes, as on Modbus, so a later start knows a higher number for new. One that may have gone is not `new`, and has the alarm.

**Cost.** A numbered command on the socket waits for the gateway's disk and a host. It has the alarm after a lost disk.

**Tests.** The story `a_command_that_no_client_has_had_is_marked_as_no_actuation`, and `a_numbered_command_is_recorded_and_is_new_only_to_the_first_client_that_has_it`.
