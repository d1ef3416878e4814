# A gateway that had been paused followed a row that had ended

**Found by** a tester (a model) who wrote none of the code.

**How it showed.** Six gateways were paused with their clocks while an envelope fell from 10 kW to 0. On waking, up to three wrote 10 kW afresh, for under a second.

**Cause.** The calendar is read once a second, and carried on by the clock that had stood still.

**Fix.** It is read again as soon as the gateway finds that it has lost time, before anything is computed. To void it would have made an `optional` envelope missing, which loosens. It costs nothing.

**Tests.** The story `a_paused_gateway_follows_a_schedules_row_that_has_ended`, and `a_calendar_from_before_the_clock_stood_still_is_asked_for_again`.
