# Full keepers had no memory to restore their own backup

**Found by** a tester (a model) who wrote none of the code.

**How it showed.** Keepers with `memory_mb = 128` were filled with 9,000 rows of 1 kB that compress badly. `backup` succeeded. After they had lost their disks, the same boards refused the restore: each would need 94 MB more, and had 82 MB to spare. So they did with their disks. With narrow rows, or at 8,000 of these, it was restored.

**Cause.** `lack_of_room_for` in `crates/control/keeper/src/room.rs` judges a restore while the leader also holds several copies of the request, which is the backup in hex. Nothing keeps that room free as changes are accepted, and only schedules are sent in parts.

**Fix.** A restore needs no margin, and the leader counts the request and its decoded content among the copies that it needs.

**Test.** The story `full_keepers_have_no_memory_to_restore_their_own_backup`.
