# A tag is confirmed at a curtailed home that has not polled

**Found by** a tester (a model) who wrote none of the code, by trying [a SunSpec inverter's bug](a-stop-is-confirmed-at-an-inverter-that-keeps-its-reversion-value.md) on IEEE 2030.5. Suggested rank: 1.

**How it showed.** An over-voltage had cut a home to 0, and its internet then went down. `put tag --wait` said "In force at 1 of 1 device" and exited with 0, with no poll or reading since the tag. The home's default control was still 1.5 kW, which it takes when its control ends. A stop is rightly called *sent* in the same case.

**Cause,** by reading. The tag changes only the fail-safe. `Port::standing` (`crates/edge/gateway/src/outputs/watching.rs`) takes any evidence from the version that first had the present value, so a reading from before the tag will do. `Port::judge` (`crates/control/utility/src/driver/port.rs`) asks for a new poll when an override's bounds change, but not when the fail-safe does.

**Fix.** A write that changes only the fail-safe needs new evidence, as a new value does. A home has taken one that lowers it only once it has polled since.

**Cost.** `put --wait` waits for one more poll or read-back in that case.

**Test.** The story `a_tag_is_confirmed_at_a_curtailed_home_that_has_not_polled`, in `testbed/checks/bugs`.
