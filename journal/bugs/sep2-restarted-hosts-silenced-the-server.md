# Hosts that restarted with no leader silenced the IEEE 2030.5 server

**Found by** a tester (a model) who wrote none of the code, on `d9c0dde5`.

**How it showed.** With every keeper down, the two hosts were restarted, one well after the other. The server hung up on every client from then on, while an ordinary gateway was served.

**Cause.** A host refuses a session when it has restarted, and also when a successor has taken that. The server could not tell which, so a host that had refused never counted again until a leader spoke.

**Fix.** A refusal is forgiven if a quarter of the hosts, none of them in doubt, answer after that session has been made anew. A successor used to count each host that it had ever heard. It now needs over three quarters at one moment.
After that moment the old server has no quarter that is not in doubt, so it can forgive nothing.

My first thought was to forgive a host whose boot had changed. That is unsafe: a successor may have taken the host before it restarted, or just after.

**Cost.** A new machine waits no longer, since the two seconds in which it makes sure are part of its five. If the old server is running and hears no leader, the two take sessions from each other until its term ends, up to 4 s more.
Hosts that all restart at once, with no leader, still silence the server. That looks just like a successor that took them all and was then cut off.

**Tests.** The story `hosts_that_restart_with_no_leader_silence_the_server`, two tests of `tenure`, and the moves of `testbed/checks/sep2/faults`.
