# A deploy that ends a derating lets a capped inverter go

**Found by** a tester (a model) who wrote none of the code.

**How it showed.** An inverter has a cap of 3 kW, under a rule that holds all at 2.5. One deploy drops that rule and spoils the cap's. It needs no `--shelve`, and the inverter gets 10 kW. That breaks Q95, and the build before `dfca00c5` refused it.

**Cause.** `let_go` spares a row that did not bite under the old program, though it would have under what is left of it.

**Fix.** A row that a tighter rule hid is spared only if the programs' texts stay, and the row still bears on that device.

**Test.** The story [`a_deploy_that_ends_a_derating_lets_a_capped_inverter_go`](../../testbed/checks/bugs/tests/teams/a_deploy_that_ends_a_derating_lets_a_capped_inverter_go.py).
