# One lost or late message of a recovery cost seconds

**Found by** the fault search, with seeds 79600128, 119600144 and 79600020, and traced by a tester (a model) who wrote none of the code. They are in row G8 of the list of `d9c0dde5`.

| how it showed | cause | fix |
| --- | --- | --- |
| A moved inverter had its new gateway 2.2 s late. | The old gateway's word that it had let go did not count as a new request, so it waited out a strained depot's respite. | It counts as one. |
| After a blackout, outputs waited 2 s for their rows. | The one request for the booklet was lost, and the other hosts' offers were turned down meanwhile. | It is repeated a tick after each round trip. |
| A gateway had no answer for 5 s after its hosts were back. | It had measured a round trip of 1.7 s, and kept one note in flight. Only a reply could correct that figure. | Once nothing has come for two round trips, it sends twice a second. |

**Cost.** A few small packets during a recovery.

**What is left.** On harsh links a move still costs about 3 s of fail-safe, since it takes several trips to the leader, one after another.

**Tests.** The stories `a_holders_word_waits_out_a_strained_depots_respite`, `one_lost_request_for_a_booklet_costs_two_seconds` and `a_stale_round_trip_spaces_a_gateways_tries_by_1700_ms`.
Each is one draw, which any change of packets redraws, so see also `a_round_trip_that_no_reply_corrects_does_not_space_its_tries` and `a_request_for_a_booklet_is_repeated_until_that_comes`.
