# A host that had restarted could not date its answer, or dated it seconds too old

**Found by** a tester (a model) who wrote none of the code. It is row G8 of the list of `d9c0dde5`.

**How it showed.** Under a long lease, in two seeds of the fault search, an output stayed in fail-safe for 3 and 13 s after its host was back.

**Cause.** A host whose answer was from before a gateway's session asked once for younger readings, got some that were only nearly young enough, and never asked again.
And gateways that had been repeating one hello for 4.6 s, with its old reading of their clocks, seemed to leap when their first data came. Two such leaps made the host believe that its own clock had stood still.

**Fix.** It asks again after 0.4 s. A hello's reading is forgotten if the session's first datagram is far ahead of it, and does not show that our clock has lost time.

**Tests.** The stories `a_restarted_host_asks_only_once_for_readings_that_it_can_date` and `repeated_hellos_look_like_a_clock_that_stood_still`. **Cost.** None.
