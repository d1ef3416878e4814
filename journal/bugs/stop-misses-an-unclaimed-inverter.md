# The stop missed an inverter that no program had claimed

A tester (a model) who wrote none of the code found it. The only program was a named one that claimed one inverter of three. The stop never reached the others, though their gateways were up.

**Cause.** A gateway has a port only for what its assignment lists, and that listed a device only once some program had claimed it.

**Fix.** The plan lists every such device as it does a dropped output, but marked as never set. Its gateway writes nothing until an override bounds it. The lift then writes its `rated_kw`, or else 1,000,000 kW, within the declared range. An output with a `stop` value is treated likewise, and stays at that value.

**Cost.** Each gateway of such a device now has an assignment and a permit, and is missed if it is down. Outputs with no `stop` value are still not reached. A gateway that loses its disk over the lift leaves the limit at 0.

**Test.** The story `the_stop_misses_an_inverter_that_no_program_has_claimed`, and `a_device_that_no_program_has_claimed_is_written_only_by_a_stop_and_its_lift`.
