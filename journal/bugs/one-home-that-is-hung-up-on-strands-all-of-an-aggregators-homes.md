# One home that is hung up on strands all of an aggregator's homes

Found by a tester (a model) who wrote none of the code.

**How it showed.** `py20305` subscribed for a home in a healthy area, and an operator added one in a dark area for it. The healthy home stayed at 5 kW, beyond its lease and through a stop. Release 0.6.0 passes, since it gave the new home an empty default. Seed 40 of the check `homes` gave the lead.

**Cause.** The new home is on the client's list at once, but each request for its controls is hung up on (`Controls::is_unknown`, `crates/control/sep2/src/controls.rs`). The client forgets all that it knew before it discovers again, and a hang-up ends that for good. By reading, a home that is doubted after a crash does the same, and so does a client that starts.

**Fix.** A home that an operator adds for an aggregator that is at work joins its list only once its setpoints are known. An empty default would also have passed, but would free a home that is added again after its record was lost.

**Left.** A home in a dark area is still hung up on if its aggregator registers it then, or if the server is on a new machine or doubts its disk.

**Story.** [`one_home_that_is_hung_up_on_strands_all_of_an_aggregators_homes`](../../testbed/checks/bugs/tests/connectors/one_home_that_is_hung_up_on_strands_all_of_an_aggregators_homes.py)
