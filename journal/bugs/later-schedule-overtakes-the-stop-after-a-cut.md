# A later schedule overtakes the stop after a cut

**How it showed.** The stop was saved while an area was cut off from the keepers, and a higher schedule just after its return. Inverters went from 0 to 5 kW for up to 0.25 s, after three cuts of eight. The deletion of a tag did the same after one of eight.

**Found by** a tester (a model) who wrote none of the code.

**Cause.** By reading: an override waits for its next retry, while new rows and slices are sent at once. A host warns a gateway of a piece that it is owed, but nothing warns the host.

**Not fixed.** The story `later_schedule_overtakes_the_stop_after_a_cut` shows it.
