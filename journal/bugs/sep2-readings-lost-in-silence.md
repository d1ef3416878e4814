# IEEE 2030.5 readings were lost in silence

**Found by** a tester (a model) who wrote none of the code, on `d9c0dde5`.

**How it showed.** Settings and a status that had not changed since yesterday gave no reading. A client with ten usage points lost each just before it posted to it. One voltage between lines hid a home's three sound phases.

**Cause.** The time of the last change was taken for the age of a measurement. The server kept eight points. The highest of all a home's voltages was judged, and not each.

**Fix.** Settings hold for as long as their client polls. A status that is put again with the same time holds as of then, but for its charge. A device has 64 points. A voltage between two named lines is divided by the root of three. One of all phases that is too high to be to neutral is left out alone, and named.

**Cost.** An old status counts from its second put, since a first may have been kept through an outage. A 65th point still displaces the one that was posted to longest ago.

**Tests.** The stories `settings_and_status_that_stand_still_are_no_readings`, `ninth_mirror_point_silently_deletes_the_first` and `one_voltage_between_lines_silently_hides_a_homes_phases`, and the tests of `telemetry`.
