# A removed inverter's last energy was under no feeder

**How it showed.** After a `grid delete`, the report had a second row for it, with a blank feeder.

**Found by** a tester (a model) who wrote none of the code, on `42d31898`.

**Cause.** A period is placed by the grid model at its end, which lacked the inverter.

**Fix.** Such a device is placed where it last was. One that is just being added has its new place.

**Test.** The story `removed_inverter_loses_its_feeder_in_the_report`, in `testbed/checks/bugs`.
