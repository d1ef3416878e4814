# A slow meter's report from during a gateway's restart trips no latch

**Found by** a tester (a model) who wrote none of the code, on `d9c0dde5`. Suggested rank: 1.

**How it showed.** A slow meter reported 1.2 pu while its gateway restarted, and its driver sent that report again as the manual asks. The inverter was given full power on that reading, and the `kept` latch did not trip. `why` blamed the links.

**Cause,** by reading. A `kept` state starts with `acted` set to now (`crates/edge/gateway/src/states/mod.rs:189`), and `admits` (`states/commands.rs:109`) refuses a jump on any sample from before that. The disk does not keep when it last acted. Meanwhile the state counts as sound, so nothing fails safe. A latch that a deploy adds after such a report does the same, with no fault; that was played too. By reading, so does a `hold` output (`outputs/held.rs:79`). Under a long lease a further high report then waits for a renewal, since it changes no comparison.

**Open.**

**Test.** The story `a_report_from_during_a_restart_trips_no_latch`, in `testbed/checks/bugs/tests/equipment`.
