# Once one inverter's fail-safe is acknowledged, the rest of its feeder can fail safe with no new alarm

**How it showed.** The list had "4 devices are in fail-safe" as acknowledged, though the operator had seen only one. The event log had nothing of the other three.

**Found by** a tester (a model) who wrote none of the code, on `a956b64f`. Suggested rank: 3.

**Cause,** by reading. A feeder has one such alarm, and an active alarm is raised again only if its priority rises or a reading was lost.

**Fix.** An acknowledgement covers the devices that the alarm stood for, until each recovers. If any other is in it for 2 s, it is raised again. That holds for every alarm that stands for many devices or gateways.

**Cost.** The acknowledgement's line of the log lists those devices.

**Test.** `an_acknowledged_failsafe_is_raised_again_when_it_spreads_even_after_a_restart`, and the story `acknowledged_failsafe_hides_the_rest_of_its_feeder`, in `testbed/checks/bugs`.
