# Will that is published while the driver is down withdraws nothing

**Found by** the engineer (a model) who fixed a bug of the same kind. A tester (a model) who wrote none of the code showed it on `02399a4e`.

**How it showed.** A meter drops off while the MQTT driver is down, and its last reading is used for all its `fresh`.

**Cause,** by that engineer's account. A retained will is dated before the meter's last reading, so it looks like an old one.

**Fix.** None, since a starting driver cannot tell two runs apart. In one, the meter connected, reported and died. In the other it connected, died, came back and reported, and nobody cleared its retained will. The broker hands over the same will in both, dated before the same last reading.

To withdraw would lift a living meter's cut in the second, which is the story `old_retained_will_withdraws_a_newer_reading`. To keep the reading uses it for no longer than its program allows, so the driver does that.

**Test.** The story [`will_that_is_published_while_the_driver_is_down_withdraws_nothing`](../../testbed/checks/bugs/tests/readings/will_that_is_published_while_the_driver_is_down_withdraws_nothing.py).
