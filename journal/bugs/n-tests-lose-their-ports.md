# Tests lost the ports that they had found free

**How it showed.** Two tests of `crates/edge/daemon` failed together in one run of CI, with "Address already in use".

**Found by** CI.

**Cause.** They found a port by binding it and letting it go. A new test in the same program started a process, and between its start and its `exec` a child
has a copy of every socket and lock of its parent. With those two moments made longer by a preloaded library, 5 to 11 of the 21 tests failed in each of three runs.

**Fix.** No test finds a port that way now. `testbed/ports` gives each process a loopback address of its own, and ports that the kernel never picks.
The test that starts a process has a program of its own. Two rigs that restart a service beside such children wait until the old socket has gone.
A keeper now unlocks its store as it closes it, since a compiler that it was starting could keep the lock.

**Cost.** None.

**Test.** `a_copy_that_a_child_holds_does_not_keep_the_lock`. With the same library, the tests of the daemon, the drivers and the keepers' service all pass.
