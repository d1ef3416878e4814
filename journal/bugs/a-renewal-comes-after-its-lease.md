# On busy cores a renewal came after its lease, and a fail-safe came late

A tester (a model) who wrote none of the code found it with the outside check: row V12 of the list of a79917ef.

**How it showed.** With the cores full, a socket's client got a value up to 0.24 s after its lease had ended, and a lapse up to 0.47 s late.

**Cause,** by reading. A gateway's control thread decides, and its drivers' thread sends. A renewal that was decided in time could wait for either thread, and the driver checked only its new end, so it brought an ended lease back.
The socket's driver also sent no lapse until the control thread told it to, and that thread was working through [twenty plans](saves-keep-twenty-plans-at-work.md).

**Fix.** No driver renews a lease that has ended. It tells the gateway, which gives the value a new version if its answer is still fresh. The socket's driver sends each lapse by its own timer.

**Tests.** `a_lease_ends_on_time_though_the_gateway_is_late_and_no_renewal_brings_it_back` and `a_value_whose_renewal_came_too_late_for_the_driver_lapses_and_is_given_a_new_version`.

**Not curable.** A thread can be stopped between reading the clock and sending. So each line has its `expires`, and equipment should fail safe by that.

**Cost.** A client that did not fail safe by itself now sees a moment's fail-safe when a renewal is late.
