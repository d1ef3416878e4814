# A meter's last will withdrew nothing, and yesterday's withdrew a new reading

**Found by** a tester (a model) who wrote none of the code, on `d9c0dde5`.

**How it showed.** A meter's link broke, and the broker published its will, with a bad quality. The dead meter's value stayed for the rest of its `fresh`. So it did after a bad quality with an empty list. And when the driver restarted, a will that had been retained since the day before withdrew a reading that was seconds old.

**Cause.** A will is written when its client connects, so it was taken for a repeat. An empty list gave no record to judge. A retained withdrawal was dated at the driver's start. And the gateway put samples in order only if they had the same columns, so any withdrawal beat any reading, and the reverse.

**Fix.** A live message that gives a sensor no value disowns its newest reading, and bears that reading's date, so the meter's next one counts however it is dated. A retained one is as old as it says. The gateway ignores a sample that is older than the last, whatever its columns, for any client of the socket.

**Not chosen.** Dating a will by its arrival would have the gateway ignore the next report of a meter that dates its averages from their start.

**Cost.** One more look-up for each sample. A will that the broker publishes after its meter is back costs a fail-safe until the next report.

**Left.** A will that is published while the driver is down looks like yesterday's, so that meter's reading lasts for its `fresh`.

**Tests.** `a_withdrawal_that_is_heard_live_counts_whatever_its_time`, `a_withdrawal_and_a_reading_each_give_way_to_a_later_one`, and the stories `meters_last_will_does_not_withdraw_its_reading` and `old_retained_will_withdraws_a_newer_reading`.
