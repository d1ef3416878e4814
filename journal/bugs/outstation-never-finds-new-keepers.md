# A running outstation never found new keepers

**How it showed.** Two new controllers took keepers' seats. `init` had rewritten its profile, but it could save nothing more.

**Found by** a tester (a model) who wrote none of the code, on `42d31898`.

**Cause.** Only the key was read again from a profile.

**Fix.** A client that is in use reads its profile again every 2 s, and takes up new keepers and addresses. The console and the historian share that code.

**Test.** The story `outstation_never_finds_new_keepers`, in `testbed/checks/bugs`.
