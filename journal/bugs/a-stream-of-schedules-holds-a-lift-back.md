# A stream of schedules holds a lift back

A tester (a model) who wrote none of the code found it with the outside check, in the schedule `chaos` with `--dispatch`, on seed 2001.

**How it showed.** The lift of a stop took 5.9 s to reach sound gateways. With meters that measure once a second, and two saves of a schedule a second, it never did. Nor did a gateway that had restarted leave its fail-safe.

**Cause.** A lift, and an output's first answer, wait for readings that are all younger than the gateway's rows. That time moves on with each save, and not only with those that came before the lift or the return.

**Fix.** Not fixed.

**Test.** The story `a_stream_of_schedules_holds_a_lift_back`.
