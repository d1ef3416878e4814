# Copies make a slow disk miss its second

**Open.** With a disk that takes 0.3 s to sync, a `kept` state that changes each second causes brief fail-safes.

**How it showed.** There were 3 fail-safes in 16 jumps. Before the keepers had copies, there were none.

**Found by** a tester (a model) who wrote none of the code.

**Cause,** by the tester's reading. Each copy takes two permits, and each permit's number is saved. The next jump waits behind those saves.

**Left to try.** Save fewer of those numbers. Nothing has been tried.

**Test.** The story `copies_make_a_slow_disk_miss_its_second`.
