# A pause in which hosts restart keeps a reading beyond its fresh

**Found by** the engineer (a model) who fixed a bug of the same kind. A tester (a model) who wrote none of the code showed it on `02399a4e`.

**How it showed.** A gateway is paused with its clock while all its hosts restart, and then grants full power on a reading that is older than its `fresh`.

**Cause,** by that engineer's account. A gateway learns that it has lost time only from a host that knew its clock before (`crates/edge/gateway/src/timekeeping.rs`).

**Fix.** [The same](a-timer-counts-through-a-pause-in-which-its-hosts-restart.md) as for a timer. Slow samples are aged by the time that is shown to be lost.

**Cost.** If the hosts' boards rebooted, only the time since then is shown.

**Test.** The story [`a_pause_in_which_hosts_restart_keeps_a_reading_beyond_its_fresh`](../../testbed/checks/bugs/tests/clocks/a_pause_in_which_hosts_restart_keeps_a_reading_beyond_its_fresh.py).
