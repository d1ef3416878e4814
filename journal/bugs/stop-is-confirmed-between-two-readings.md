# The stop was confirmed between two readings of full power

**How it showed.** An inverter showed its limit and made 4 kW, which was read every 5 s. All 11 counts called the stop confirmed.

**Found by** a tester (a model) who wrote none of the code.

**Cause.** A power was forgotten after 2 s, since an inverter that stops may stop measuring.

**Fix.** A power counts until the next, or until the device has said for 2 s that it is not measuring, or for 20 minutes. That alone left 4 counts of 6 wrong: a power that came before the output's first write was not kept. Now it is.

**Tests.** `a_power_contradicts_until_the_next_or_until_its_device_is_idle`, `a_power_from_before_the_first_write_contradicts_it_too`, and the story `stop_is_confirmed_between_two_readings_of_full_power`.

**Cost.** A socket client that sends no power once its inverter has stopped does not confirm for 20 minutes.
