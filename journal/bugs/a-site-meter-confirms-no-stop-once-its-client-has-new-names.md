# A site meter confirms no stop once its client has new names

Found by a tester (a model) who wrote none of the code.

**How it showed.** A client declared its site's point anew under other mRIDs, as some do at each start. `site` followed its posts, but a stop that it obeyed and measured was never confirmed, and no cause was given. Release 0.6.0 confirmed it.

**Cause.** `note_declarations` (`crates/control/sep2/src/mirror.rs`) counts two points, but a site's meters all have `point` 0 and can have no twin. So `lacks_a_twin` (`crates/control/utility/src/telemetry.rs`) is true for good, and `flow` gives nothing.

**Fix.** Only the flows of a device's own inverters wait for twins (`Meter::adds_up`).

**Cost.** None.

**Test.** `only_an_inverters_flow_waits_for_a_declared_point`, and the story.

**Story.** [`a_site_meter_confirms_no_stop_once_its_client_has_new_names`](../../testbed/checks/bugs/tests/readings/a_site_meter_confirms_no_stop_once_its_client_has_new_names.py)
