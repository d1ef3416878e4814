# A scope that spans areas fails safe when every keeper's board is down

**How it showed.** Three areas had five substation controllers, all of them keepers. With those five killed, and no change under way, every device of a grid-wide total failed safe. That breaks P18.

**Found by** a tester.

**Cause.** The root of such a scope is a hub, and a hub's three hosts are depots of different areas, since it has no depots of its own and gets its slice straight from the keepers. Nothing keeps all three from being keepers.

**Open.** No fix has been tried. A hub could have a pole as its reserve, with that pole's depots keeping the hub's slice for it. Giving it only the pole would not do, since a pole does not poll the keepers, and so would not make good a slice that it had missed.
Choosing a substation controller that is no keeper, where there is one, would cure larger grids, but `keeper replace` would then move a hub.

**Test.** `known_issue_a_scope_that_spans_areas_goes_on_when_every_keeper_dies`.
