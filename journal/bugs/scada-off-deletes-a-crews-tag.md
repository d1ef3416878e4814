# A SCADA master's off deleted a crew's tag

**How it showed.** A master wrote an unchanged off on each scan. An operator put the tag, and the next scan deleted it. After a restart of the
outstation, an off also deleted an operator's `cap` of 2 kW, though the toggle's row has 0. This is row A3 of the list of a79917ef.

**Found by** a tester (a model) who wrote none of the code.

**Cause.** An off deleted whichever row was in force under its key. Its only guard was a revision in memory, which spared older rows until a restart
and newer ones never. With no row in force it sent a delete that named no revision, which could end a row that was put a moment later.

**Fix.** An off ends only a row that bears the outstation's name, has the toggle's cells, and has a lifetime just if the toggle gives one. All of that
is read from the keepers, so it outlasts a restart. The delete always names the row's revision. If another row keeps the point on, the off is refused.
For those who share a profile with the outstation, a repeated off ends nothing.

There was a second way in: an on replaced the crew's lasting row with the outstation's, and the next off ended that. An on now saves nothing while
someone else's lasting row says the same.

The blind delete had one use, which was to come after a put whose outcome was unknown. In that one case the off first sends a delete that the keepers
must refuse, and reads the facts once they have.

**Cost.** A master can no longer end a row of the grid model's or an operator's. An on reads the facts first. A row that is put between that read and
the save is still replaced, since a put has no condition. An operator who shares the outstation's profile and puts the toggle's very row cannot be
told from it by the first off after a restart.

**Test.** `neither_an_off_nor_an_on_and_an_off_ends_a_crews_row` and `after_a_restart_an_off_ends_the_points_own_row_and_not_the_one_under_it`.
