# A gateway's old or empty disk lifts a tripped latch

**How it showed.** Two `kept` latches had tripped. One gateway restarted with an older copy of its disk, and the other with none. Both devices got full power, with no alarm.

**Found by** a tester (a model) who wrote none of the code, on `42d31898`.

**Cause.** A `kept` row is only on its gateway's disk.

**Fix.** Not yet fixed. Three designs were weighed, and none has been built.

| design | what it needs |
| --- | --- |
| A state is missing if a gateway that has had a permit lacks its row | A way for an operator to give it one. It does nothing for an old disk. |
| Hosts remember the rows, as they do a claim | A count of jumps on the gateway's disk, and so a new format. Without that, a host that missed the last jump would undo it at an ordinary restart. |
| The keepers log each jump, as they do a command | The same count, a new kind of entry, and a limit for states that jump often. It alone also outlasts a blackout, so it is the one to build. |

**Test.** The story `a_gateways_old_or_empty_disk_lifts_a_tripped_latch`.
