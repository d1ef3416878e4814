# SCADA showed a lifted stop as on, and confirmed a new one that it never sent

**How it showed.** A keeper was down while a stop was lifted, and was later the only one up. The stop point read on and valid while the inverter ran
at 5 kW. A new command to stop was confirmed, and nothing was sent. This is row O3 of the list of a79917ef.

**Found by** a tester (a model) who wrote none of the code.

**Cause.** The outstation believed a keeper that was not current whenever it listed a stop, on the reasoning that such a keeper can only lack things.
But a lift is a thing that it can lack. The same list was the proof that a repeated command needed no save.

**Fix.** A list from a keeper that is not current shows nothing, so the point goes stale like any other. A repeated stop is sent unless a current
keeper lists it. It waits half a second for that answer, or twice as long as the last save took, where it used to wait 5 s.

A master that repeats its stop on each scan would now pile up stops while no keeper leads. So a stop whose outcome is unknown is sent again under the
same id, for a minute.

**Weighed and left.** One id for good would bring the bug back: a keeper that is cut off does not know that the others have saved and lifted that
request, and the gateways would ignore it.

**Cost.** With no leader the stop point turns invalid even while a stop is in force. A scanning master then adds one stop a minute, and one off lifts
them all.

**Test.** `a_stop_is_sent_though_a_keeper_that_may_be_behind_lists_it_and_its_repeats_are_one_request`.
