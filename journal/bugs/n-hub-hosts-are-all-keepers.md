# A scope that spans areas failed safe when every keeper's board was down

**How it showed.** Three areas had five substation controllers, all of them keepers. With those five killed, and no change under way, every device of a grid-wide total failed safe. That breaks P18.

**Found by** a tester.

**Cause.** The root of such a scope is a hub, and a hub's three hosts are depots of different areas, since it has no depots of its own and gets its slice straight from the keepers. Nothing kept all three from being keepers.

**Fix.** A hub whose hosts are all keepers now has a fourth, its reserve, that is none. That is a depot if any is no keeper, and otherwise the controller with the fewest other sites. In that case every depot is a keeper and has every slice,
so the reserve's usual polls of its own depots make good one that it has missed. A hub keeps its name and its first three hosts when `keeper replace` moves a seat.

**Cost.** In a small grid one pole may host a hub, so a thief with its key can sway that whole scope. It must also have the memory for the hub's slice, and the cost model does not check that it could carry the load.

**Test.** `a_scope_that_spans_areas_goes_on_when_every_keeper_dies`, and `the_reserve_of_a_hub_makes_good_a_deploy_that_it_missed_and_a_lost_disk`.
