# R3: a voltage alarm cleared when its sensor died

**How it showed.** A bus read 0.88 pu and raised an alarm. Its sensor went silent, and the alarm was cleared.

**Found by** a review.

**Cause.** A feeder's voltage counted as unknown only if none of its buses was read. The same went for a program's alarm on an `optional` input, for the alarm of an
inverter that ignores its limit once that limit could not be written, and for a keeper's full disk once that keeper was silent.

**Fix.** The historian keeps, on disk, which readings it lacks and since when. No alarm is cleared while a reading that could affect it, and that was lost after it was raised,
is lacking. Such an alarm is listed as one that cannot be seen. A bus that has never had a meter holds up nothing. Alarms also say when a fail-safe is only presumed
or a row is in doubt, and a new metric counts the readings that a feeder's figures lack.

**Cost.** An alarm can outlast its cause, if another sensor that could affect it has died meanwhile.

**Test.** `an_alarm_is_not_cleared_by_the_silence_of_a_sensor_that_it_could_rest_on` and `an_inverter_whose_limit_cannot_be_written_is_not_known_to_obey_it`.
`voltage_alarm_clears_when_its_sensor_dies` says OK.
