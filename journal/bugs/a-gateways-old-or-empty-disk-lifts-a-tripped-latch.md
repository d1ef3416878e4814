# A gateway's old or empty disk lifts a tripped latch

**How it showed.** Two `kept` latches had tripped. One gateway restarted with an older copy of its disk, and the other with none. Both devices got full power, with no alarm.

**Found by** a tester (a model) who wrote none of the code, on `42d31898`.

**Cause.** A `kept` row was only on its gateway's disk. A gateway also reported the rows of that disk before its first permit, against the manual.

**Fix.** The keepers have a copy of each row, and every permit has those (`gateway/src/copies.rs`). A `kept` state is missing until the first permit of a start.
A released device now comes with its copy, and a holder with an old disk hands over the newer row.

The hard part is to know which is newer, since a copy must never undo a jump at an ordinary restart.

| design | |
| --- | --- |
| A count of jumps beside each row | It changes the gateway's format, so a79917ef's gateways would not start after going back. |
| The copy wins if it was logged after the disk's last permit | Wrong. If that word's answer is lost, the next jump is on a disk with the same old number, and a crash undoes it. |
| **The word is of the rows as they were when a permit was taken** | The disk has that number beside its rows, so one comparison decides. It takes two permits for a change, and no stored type changes. |
| Hosts remember the rows too | It would cover a jump that is made with no leader, until the hosts restart. Not built. |

**What is left.** A jump waits for no keeper. So one is lost with its disk if no leader could be reached in between, which takes about half a second. A rate's row can be a minute old.
A revoked gateway's rows are not believed, since a thief may have sent them.

**Tests.** The story `a_gateways_old_or_empty_disk_lifts_a_tripped_latch`. In the gateway, `an_old_or_empty_disk_reports_no_kept_row_until_it_has_the_keepers_newer_one` and the two after it.
In the keeper, `a_released_device_comes_with_the_copy_of_its_rows` and the one before it.

**Cost.** A jump takes two permits and one more entry of the log. A row has 30 of those at once, and then one in 10 s. A running rate takes one a minute. The keepers hold each
row in memory, which `memory_mb` does not count. A gateway that restarts with no leader fails safe whatever depends on its `kept` states, at other gateways too.

**Since.** [Stamps and the hosts' record](../stamps.md) have replaced this mechanism, and ended what it left open.
