# Two sensors of one bus take turns as its reading

**How it showed.** Two entries had `voltage_for` one bus, at a steady 1.08 and 1.02 pu. The limit moved 53 times in 20 s. `--check` accepted the file.

**Found by** a tester (a model) who wrote none of the code, on `a79917ef`. Suggested rank: 2.

**Cause,** by reading. `fits_beside` ignores `voltage_for`, and the gateway takes the newest reading.

**Fix.** A list of equipment in which two entries give one row's `voltage` is refused, with both their names.

**Test.** `each_mistake_is_named_with_its_place`, and the story `two_sensors_of_one_bus_take_turns`, in `testbed/checks/bugs`.
