# An inverter that posts maxima is left out of its home

Found by a tester (a model) who wrote none of the code.

**How it showed.** One of a home's two inverters posted averages, 0 W and 1.0 pu, and the other maxima, 4 kW and 1.12 pu. The stop was confirmed, `power` was 0 and `voltage` 1.0, and `status` had no complaint.

**Cause.** `current_but_for` (`crates/control/utility/src/telemetry.rs`) drops all maxima if any point has another kind of reading. And `note_declarations` (`crates/control/sep2/src/mirror.rs`) counts only points whose meters are of the very same sort, so nothing is missed. By reading, a silent inverter is not missed either if it differs in its direction, or in giving a total and not a phase.

**Fix.** Maxima are dropped only for a better reading of the same place, and two inverters are twins whichever of them posts maxima.

**Cost.** An inverter that posts its average on one point and its maximum on another is counted twice. `status` says that its readings may be too high.

**Story.** [`an_inverter_that_posts_maxima_is_left_out_of_its_home`](../../testbed/checks/bugs/tests/readings/an_inverter_that_posts_maxima_is_left_out_of_its_home.py)
