# Once one inverter's fail-safe is acknowledged, the rest of its feeder can fail safe with no new alarm

**How it showed.** The list had "4 devices are in fail-safe" as acknowledged, though the operator had seen only one. The event log had nothing of the other three.

**Found by** a tester (a model) who wrote none of the code, on `a956b64f`. Suggested rank: 3.

**Cause,** by reading. A feeder has one such alarm, and an active alarm is raised again only if its priority rises or a reading was lost.

**Fix.** Open.

**Test.** The story `acknowledged_failsafe_hides_the_rest_of_its_feeder`, in `testbed/checks/bugs`.
