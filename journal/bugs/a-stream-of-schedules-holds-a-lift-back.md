# A stream of schedules holds a lift back

A tester (a model) who wrote none of the code found it with the outside check, in the schedule `chaos` with `--dispatch`, on seed 2001.

**How it showed.** The lift of a stop took 5.9 s to reach sound gateways. With meters that measure once a second, and two saves of a schedule a second, it never did. Nor did a gateway that had restarted leave its fail-safe.

**Cause.** A lift, and an output's first answer, wait for readings that are all younger than the gateway's rows. That time moves on with each save, and not only with those that came before the lift or the return.

**Fix.** A lift, and an output that is out of service, each note how young its readings must be once the gateway has caught up. Later saves do not change that. The 15 s for other gateways' rows now run from the first reply that covers the gateway's own.

**Tests.** `a_stream_of_saves_holds_back_neither_a_return_nor_a_lift`, and the story `a_stream_of_schedules_holds_a_lift_back`.

**Cost.** An output may return on rows that were replaced while it waited, as one in service goes on with them. Where gateways share rows, such a stream still delays a lift by those 15 s.
