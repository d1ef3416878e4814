# A crew's override followed another team's topology

**Found by** a tester (a model) who wrote none of the code, on release 0.6.0. An override of 0 on a feeder left one of its inverters at 10 kW, and was confirmed. In a second case it held the wrong feeder.

**Cause.** Overrides follow the `topology` of the first program by name, on the assumption that all agree. But only the views' *names* were compared. One team deployed an improved shared file, and the other's older rules went on deciding.
A limited key was checked by the *text* of the rules, and each program may list a table's columns in its own order. So the same text read `backup` in place of `feeder`.

**Fix.** Two programs must mean the same by it. `meaning.rs` spells each rule behind the view with the names of the columns that it reads, and numbers its variables. So the order of columns, unread columns and the names of variables do not matter, and nothing else may differ.
`check` and every deploy refuse a new disagreement. Programs that disagree already go on running, and `status` has an alarm until they are deployed together.

**The same mistake elsewhere.** A row also belongs to whatever its typed columns name. So a limited key could bring more devices under an override by declaring `backup: feeder` on another team's table. That is now refused too.

**Cost.** A team can no longer change a shared topology alone: `poletop deploy a.rules b.rules` does it.

**Tests.** The stories `two_topologies_leave_an_inverter_out_of_a_crews_override` and `a_limited_key_changes_the_topology_by_the_order_of_columns`; `topologies_are_compared_by_the_columns_that_their_rules_read`; `a_deploy_is_refused_if_its_topology_would_differ_from_another_programs`.
