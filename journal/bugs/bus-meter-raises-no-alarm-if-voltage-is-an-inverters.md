# If `voltage` is declared for inverters, a bus over its ceiling raises no alarm

**How it showed.** A bus's meter read 1.045 pu for 35 s, over a ceiling of 1.03. In another run, two feeders' under-voltages shared one alarm with no feeder, and the metrics had one feeder's lowest voltage as 1.0 pu where it was 0.9.

**Found by** a tester (a model) who wrote none of the code, on `a956b64f`. Suggested rank: 2.

**Cause,** by reading. The historian takes each column from only one table of voltages, and looks up every id in the table that the program declares.

**Fix.** The historian knows which devices each table of readings is for, and watches every table of voltages.

**Test.** `the_usual_readings_are_watched_though_the_program_has_their_names_at_other_devices`, and the story `bus_meter_raises_no_alarm_if_voltage_is_an_inverters`, in `testbed/checks/bugs`.
