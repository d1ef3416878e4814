# A stop, an exempt inverter or an idle timer kept a still grid busy

**Found by** a tester (a model) who wrote none of the code. It is row A3 of the list of `d9c0dde5`.

**How it showed.** Under a stop each gateway sent every sample, for nearly three times the datagrams. With half the inverters exempt it sent twice as many, for good. A timer that was far from running added over 60% to the bytes of noisy meters.

**Causes.** Bands were those of the computed value, whatever an override made of it. An exempt inverter's rule reads only its own power, so it was a scope of its own, and its gateway renewed two edges. And an answer had a moment for each change of any sibling's reading.

**Fix.** A setpoint's band is open beyond its overrides' bounds. A tiny piece of one gateway rides in that gateway's larger scope. Moments that tell a child the same are one. [The journal](../quiet-stops.md) has the figures.

**Cost.** A lift writes a value whose readings are up to a beat old, where they were up to a tick old. An exempt inverter's lease ages with its feeder's readings, as its neighbours' do. Under a long lease an override still saves nothing.

**Tests.** The stories `a_stop_keeps_a_still_grid_busy`, `an_exempt_inverter_keeps_its_gateway_busy_for_good` and `a_timer_that_is_far_from_running_multiplies_the_bytes`, and `an_exempt_inverter_gives_its_gateway_no_second_scope`.
