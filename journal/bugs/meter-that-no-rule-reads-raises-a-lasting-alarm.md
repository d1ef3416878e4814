# A meter that no rule reads raises a lasting alarm that its history is not fetched

**How it showed.** Each inverter followed its own bus's voltage, and one metered bus had no inverter. With no fault, a high alarm said that its history was not being fetched. `why --at` said that its gateway was off, restarted or yet to be collected. A true alarm of this kind would have the same key.

**Found by** a tester (a model) who wrote none of the code, on `a956b64f`. Suggested rank: 2.

**Cause,** by reading. The historian expects every gateway that has a declared input. The keepers ask only those that have work in the plan.

**Fix.** A page is missed only from a gateway that the keepers say has an assignment. A gateway with no work is still not fetched, as the manual says.

**Test.** `a_gateway_that_answers_and_is_never_collected_is_found`, and the story `meter_that_no_rule_reads_raises_a_lasting_alarm`, in `testbed/checks/bugs`.
