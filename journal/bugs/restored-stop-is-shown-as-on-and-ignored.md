# A restored stop is shown as on, and every gateway ignores it

**How it showed.** A backup was made during a stop. That and 18 more overrides were lifted, and the keepers were lost and restored. `status` and SCADA showed the stop, and all inverters had 8 kW. The fix in `159b411a` brought this in.

**Found by** a tester (a model) who wrote none of the code, on `4b367692`. Suggested rank: 2.

**Cause,** by reading. A gateway knows that the piece has ended, so does not take it, but cannot prove the lift. Nobody tells the keepers.

**Fix.** An old lift keeps its signature, and shares its sealer's certificate with the others. So any node can show any lift that it has had, and the restored keepers
take it back. To have gateways obey a piece whose end they cannot prove was rejected: a lifted stop would come back.

**Test.** `a_piece_that_comes_back_long_after_its_lift_is_ended_by_any_node_that_had_that`, and the story `restored_stop_is_shown_as_on_and_ignored`.

**Cost.** About 100 bytes of a gateway's disk for each lift, where it was 20.
