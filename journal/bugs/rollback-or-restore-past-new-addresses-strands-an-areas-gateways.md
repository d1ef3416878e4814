# A rollback or restore to before new addresses strands an area's gateways

**How it showed.** An area's controllers were given new addresses. A later rollback asked nothing. A gateway that then restarted found no controller, and deploying the right addresses did not reach it.

**Found by** a tester (a model) who wrote none of the code, on `a79917ef`. Suggested rank: 2.

**Cause,** by reading. Addresses go back with the grid model, unchecked. A gateway has its file's address and the newest that it was told, but not the last that worked.

**Fix.** A gateway keeps the address at which it last met each controller, in `data/addresses`, and tries that too. To have a rollback keep today's addresses was rejected:
it could then not undo a mistyped one, and keepers that have lost everything do not know today's.

**Test.** `where_a_controller_was_last_met_outlasts_a_restart`, and the story `rollback_or_restore_past_new_addresses_strands_an_areas_gateways`.

**Cost.** One more small file. Controllers keep none, since they still reach the keepers, and a deploy of the right addresses mends them.
