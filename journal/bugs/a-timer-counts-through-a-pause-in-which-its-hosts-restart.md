# A timer counts through a pause in which its hosts restart

**Found by** the engineer (a model) who fixed a bug of the same kind. A tester (a model) who wrote none of the code showed it on `02399a4e`.

**How it showed.** A gateway is paused with its clock while all its hosts restart, and reconnects an inverter after 3 s of a 10 s delay.

**Cause,** by that engineer's account. A gateway learns that it has lost time only from a host that knew its clock before (`crates/edge/gateway/src/timekeeping.rs`).

**Fix.** A handshake says for how long each end has been running. A host that has run for longer than it can have since its last start was heard shows lost time. So do two whose clocks have gained alike across their restarts.

**Cost.** Up to 4 bytes in a handshake. If every host's board reboots in the last 2 s of a pause, nothing shows it.

**Test.** The story [`a_timer_counts_through_a_pause_in_which_its_hosts_restart`](../../testbed/checks/bugs/tests/clocks/a_timer_counts_through_a_pause_in_which_its_hosts_restart.py).
