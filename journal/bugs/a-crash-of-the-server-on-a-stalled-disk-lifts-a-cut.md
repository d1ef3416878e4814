# A crash of the server on a stalled disk lifts a cut

**Found by** the engineer (a model) who fixed a bug of the same kind. A tester (a model) who wrote none of the code showed it on `02399a4e`.

**How it showed.** The IEEE 2030.5 server crashes while its disk is stalled, recalls a reading from before an over-voltage, and raises a cut home to full power.

**Cause,** by that engineer's account. A reading is used once its write to the store has taken a second, though the older one is still on the disk.

**Fix.** An answer that has waited a second for its records first removes the seal, as a failed write already did, so the next start drops the readings. The writer puts it back once it has caught up. To remove a file waits for no sync, which is where the writer is usually stuck.

**Left.** If the disk takes no call at all, the answer goes after 2 s with the seal in place, since a cut must go out.

**Cost.** A crash during a stall loses every home's readings until it posts again.

**Test.** The story [`a_crash_of_the_server_on_a_stalled_disk_lifts_a_cut`](../../testbed/checks/bugs/tests/connectors/a_crash_of_the_server_on_a_stalled_disk_lifts_a_cut.py).
