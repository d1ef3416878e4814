# A tripped inverter gets full power from its new gateway

**How it showed.** A device whose `optional kept` latch had tripped was moved while its old gateway was cut off for 4 s. The new gateway's first write was 10 kW, for 50 ms.

**Found by** a tester (a model) who wrote none of the code, on `a79917ef`. Suggested rank: 2.

**Cause,** by reading. After a second without its permit, the leaf reports the state as missing. The permit brings the row, and the output is then handed the answer that was made without it. Schedules have a guard for this, and states have none.

**Fix.** An output enters service only on readings from after the last permit that brought a device or a state.

**Test.** The story `a_tripped_inverter_gets_full_power_from_its_new_gateway`, in `testbed/checks/bugs`, and `a_device_that_brings_a_kept_state_takes_no_answer_that_was_made_without_that`.

**Cost.** A first setpoint comes one round of readings later.
