# With 80 `alarm` views, one dead gateway leaves a healthy bus's alarms unraised

**How it showed.** 60 of 80 were raised in 70 s. With 56 views all were. The cores were busy, so the threshold may be higher elsewhere.

**Found by** a tester (a model) who wrote none of the code, on `a79917ef`. Suggested rank: 3.

**Cause,** by reading. Probably each of a keeper's 16 threads for viewers waits for the silent gateway. A look has 6 s, and drops every view after the first that fails.

**Fix.** The historian asks for ten views at a time, so none spends its patience in the keeper's queue. One that fails hides only its own alarms, and raises one that names it.

**Weighed and left.** A keeper could share a slow survey for a moment after it ends. That would make every other `watch` a second older while a gateway is silent.

**Cost.** While a gateway is silent, a look takes about a second for each ten views.

**Test.** `no_view_waits_in_a_keepers_queue_and_one_that_fails_hides_no_other`, and the story `one_dead_gateway_blinds_a_historian_with_many_alarm_views`, in `testbed/checks/bugs`.
