# Six tests were loosened when twins came

**Found by** a tester (a model) who wrote none of the code, by reading the history. They are rows J4 and K66 of the list of `a79917ef`.

**How it showed.** Each test passed only after its assertion had been weakened, deleted or reversed.

**Cause.** Each was changed to suit a change of the edge, and nobody else read that at the time.

**Fix.** Each assertion is back. Where it fails it is a known issue, and a plain test holds what the product does today.

| commit | the assertion | today |
| --- | --- | --- |
| `c85ff789` | A pole that is back keeps its site. | **It fails.** With no packet lost, twins take up to two more turns, within a second. A plain test allows a lease, and none after that. |
| `f8acae67` | No standby computes on standard links. | **It fails.** Twins compute 0.4 to 3.5% of setpoints, since a gateway asks them all after one lost packet. A plain test allows none while no packet is lost. |
| `9dbc3372` | Wrong bands change the packets between controllers. | It passes, and both measures are asserted. |
| `9dbc3372` | A gateway whose link queues tries every host before its leases end. | It passes for round trips up to 600 ms. **At 1 s it fails:** two hosts are tried, since notes are then a round trip apart. |
| `9c7157ad` | No other host undoes a change after a small step. | `no_change_at_all_is_made_on_readings_that_may_be_older` forbids more. |
| `1e5e73bb` | A band is rounded inward. | Bands now travel exactly, which `no_band_is_rounded_on_the_wire` demands. |

**Not fixed.** The three failures follow from rules that keep leases alive and keep lateness from adding traffic. None gives a wrong value, and no fix was tried.

**Cost.** None in the product.
