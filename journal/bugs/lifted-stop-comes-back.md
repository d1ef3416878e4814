# A lifted stop came back with a gateway that had been off

**Found by** a tester (a model) who wrote none of the code.

**How it showed.** Row O6 of the list of a79917ef. After 16 later lifts, and a restart of each controller, that gateway stopped its healthy neighbours
until a keeper answered.

**Cause.** Controllers keep nothing on disk, and a gateway kept 16 lifts. So nobody in the field knew that the stop had ended.

**Fix.** A node remembers every lift, and drops only the seals of old ones. It refuses such a piece, and asks upstream for a fresh lift to give to
whoever has it. The disk's format is the same, with an empty seal. Having hosts hold back what no keeper has vouched for was rejected: with the
keepers down, a real stop must still pass from gateway to gateway.

**Test.** `a_stop_that_is_lifted_by_name_cannot_come_back` and
`a_piece_that_comes_back_long_after_its_lift_is_ended_by_any_node_that_had_that`.

**Cost.** About 20 bytes of a gateway's disk, and 100 of a controller's memory, for each lift that it has had.

**Since then** old lifts [keep their signatures](restored-stop-is-shown-as-on-and-ignored.md).

**Not done.** A gateway that never had the lift, because it is new or has lost its disk, still obeys such a piece until a keeper answers.
