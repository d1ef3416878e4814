# A site meter's voltage hides an inverter's average for good

Found by a tester (a model) who wrote none of the code.

**How it showed.** A home's site meter posted the voltage of the moment, 1.0 pu, and its inverter then its average, 1.12 pu. After four rounds the home's `voltage` was 1.0, it could export its whole rating, and `status` had no complaint.

**Cause.** `current_but_for` (`crates/control/utility/src/telemetry.rs`) calls a meter silent by the start of its period, so an average is silent just before each of its posts. The sample is then the site's, dated now. The next, with the average, is dated a period earlier, and `set` drops it as older.

**Fix.** A meter is silent by the end of its last period. And a meter that joins in with a higher voltage counts at once, under the date of the sample that it replaces, since a gateway takes no older one.

**Cost.** For that one sample, the higher voltage can count for up to a post and a half longer than its `fresh`.

**Story.** [`a_site_meters_voltage_hides_an_inverters_average_for_good`](../../testbed/checks/bugs/tests/readings/a_site_meters_voltage_hides_an_inverters_average_for_good.py)
