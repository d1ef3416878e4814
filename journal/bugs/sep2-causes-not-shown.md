# The IEEE 2030.5 server hid its causes, showed a dead subscriber as well, and lost a connection point

**Found by** a tester (a model) who wrote none of the code, on `d9c0dde5`.

**How it showed.** Refused clients were logged only at the level `debug`. A sound status erased the cause for which readings were ignored. A dead subscriber was never unreachable. A connection point that a restore lost never came back if the server had restarted.

**Cause.** There was one cause for each device. The server's own looks for a subscriber counted as its polls. What clients had enrolled was only in memory.

**Fix.** Each refusal is logged with its client and its cause, once in ten minutes. Each meter has its own cause, until it is sound or no longer posted. A look counts only as of the client's last request, or the last notification that it took. Enrolments are on the server's disk, and are saved again from there.

**Cost.** A subscriber that never reads its list of subscriptions is unreachable between its posts. A connection point is still lost if the keepers and the server's disk are lost together.

**Tests.** The stories `refused_sep2_clients_are_told_to_nobody`, `sound_status_erases_why_readings_are_ignored`, `a_dead_subscriber_is_never_called_unreachable` and `connection_point_lost_in_a_restore_never_comes_back`.
