# The keepers forgot patches in four ways

**Found by** a tester (a model) who wrote none of the code.

**How it showed.** A rollback or an old folder undid a `grid put`, and asked nothing.

| after | cause | fix |
| --- | --- | --- |
| A patch of 250 rows | Only 1,000 marks were kept, and each cell has one. | The last patch's are all kept, with 50,000 more and about one for each cell of the model. |
| A loss, a stopgap deploy and a restore | The restore took the backup's deploys without its marks. | It takes both. |
| An upgrade, and a second put to the row | `a79917ef` marked the whole row, which had now changed. | Such a mark follows its row. |
| A program that keys the table otherwise | A mark is a hash of the key of its time. | The guard tries the keys of each program that is kept for rollbacks. |

**Tests.** `a_large_patch_makes_the_keepers_forget_no_earlier_one`, `a_backups_patches_are_guarded_though_it_is_restored_after_a_stopgap_deploy`, `an_earlier_releases_mark_of_a_whole_row_follows_that_row`, and a story for each of the four.

**Cost.** Marks take up to 0.5 MB and two and a half times the model's size, in each snapshot and job. A patch is still forgotten once that many later ones have come, or 32 deploys that all key its table otherwise.
