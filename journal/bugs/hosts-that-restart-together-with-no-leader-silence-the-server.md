# Hosts that restart together with no leader silence the server

**Found by** the engineer (a model) who fixed a bug of the same kind. A tester (a model) who wrote none of the code showed it on `02399a4e`.

**How it showed.** With the keepers down, the IEEE 2030.5 server hangs up on every client once all its hosts have restarted together.

**Cause,** by that engineer's account. No host that is left can vouch for the server's session until a leader has spoken.

**Fix.** Open.

**Test.** The story [`hosts_that_restart_together_with_no_leader_silence_the_server`](../../testbed/checks/bugs/tests/connectors/hosts_that_restart_together_with_no_leader_silence_the_server.py).
