# The MQTT driver ignored every meter for the hour that comes twice

**Found by** a tester (a model) who wrote none of the code, on `d9c0dde5`.

**How it showed.** With a `time_zone`, each message of the hour after the clocks went back was "no newer than the last". An over-voltage was ignored, and the inverter kept its limit on the older reading.

**Cause.** A local time that comes twice was always taken for the earlier.

**Fix.** It is taken for the later unless that is in the future. Two cases would then make an old value look new, and are guarded. A message that repeats the sensor's last, with its values, keeps the earlier time. And where a backlog has two readings with one local time, the second replaces the first.

**Left.** A message that is first heard over an hour late, in that one hour of the year, is taken for an hour newer than it is. Its bytes are those of a new one, so only an offset in the timestamp can tell.

**Tests.** `a_local_time_that_comes_twice_is_the_latest_that_has_come`, and the story `mqtt_ignores_every_meter_for_the_hour_that_comes_twice`.
