# E4: one lost disk repeated versions

**How it showed.** A gateway restarted with an empty disk, and sent versions that its devices had already had.

**Found by** a review, and the outside check.

**Cause.** A gateway counted its own starts, and kept copies of the count at its hosts. Those that it wrote to and those that it later read need not
meet, and no host can tell that its own disk is old. Two attempts to mend the waiting rules had failed.

**Fix.** Only the keepers catch up after a restart, so they now give the number. At each start a gateway asks with a random nonce. The leader commits
a log entry, and seals a *permit* with that entry's index, the gateway's devices and the revision of its slice.
[gateway.md](../../docs/gateway.md#permits) has the rules. Boot records, the hosts' file of them, the fault search's excuse for their loss and promise
4's assumption are gone. A majority of hosts was rejected: in memory it fails when a deploy changes the hosts, and on disk it fails with one old disk.

**Cost.** Availability: a gateway that starts while it can reach no leader leaves its devices at their fail-safe, so after a power cut to all, control
waits for the keepers. Running gateways need no keeper. The protocol, the gateway's file and the keepers' log all change; today's files are read, and
there is no going back. Versions are now above 10¹⁵, and pass 2⁵³ after 800,000 entries. A gateway that is given its first output waits for one
commit. The leader reads each grid model once on its own thread.

**Test.** `versions_and_revisions_rise_whatever_disks_are_harmed_but_the_keepers` in the simulator, `rules/restarts.rs` and the model `permits` in the
gateway, and `cluster/permits.rs` in the keeper. The first cases now pass.
