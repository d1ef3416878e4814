# A revocation after a restore puts a schedule's replaced rows back

**How it showed.** Gateways followed a lost save of 2 kW, as they should until the next. Revoking an unused gateway put the backup's 9 kW back.

**Found by** a tester (a model) who wrote none of the code, on `a79917ef`. Suggested rank: 2.

**Cause,** by reading. An edition of the schedules compares its count of revocations first.

**Fix.** A gateway notes who sealed its rows, and gives them up for an earlier save's only if that key is revoked or retired. It must then, since a thief can claim any save.
The note follows the booklet's bytes on the disk, where a79917ef ignores it. A new format would have kept that release's gateways from starting.

**Test.** `a_revocation_ends_a_later_save_only_if_it_is_of_that_saves_sealer`, and the story `revocation_after_a_restore_puts_back_replaced_schedule_rows`.

**Cost.** About 30 bytes of a gateway's disk. After going back to a79917ef, gateways follow their rows, but `poletop schedule` may list them as lacking those until the next save.
