# Will that is published while the driver is down withdraws nothing

**Found by** the engineer (a model) who fixed a bug of the same kind. A tester (a model) who wrote none of the code showed it on `02399a4e`.

**How it showed.** A meter drops off while the MQTT driver is down, and its last reading is used for all its `fresh`.

**Cause,** by that engineer's account. A retained will is dated before the meter's last reading, so it looks like an old one.

**Fix.** Open.

**Test.** The story [`will_that_is_published_while_the_driver_is_down_withdraws_nothing`](../../testbed/checks/bugs/tests/readings/will_that_is_published_while_the_driver_is_down_withdraws_nothing.py).
