# A server's old disk lifts a cut on an older reading

Found by a tester (a model) who wrote none of the code.

**How it showed.** A home was cut to 0 by its over-voltage. The IEEE 2030.5 server came back from a backup that had been made at a clean stop, with every controller up. It offered the earlier, normal voltage, and a rule gave the home 5 kW.

**Cause.** When the bookmark finds the disk behind, `fetch_facts` (`crates/control/utility/src/registrar.rs`) doubts only the controls. `Heard` recalls the readings all the same, since the backup's seal says that it is whole.

**Fix.** A disk that is found to be behind loses its readings too.

**Cost.** Each home then has no readings until it posts.

**Story.** [`a_servers_old_disk_lifts_a_cut_on_an_older_reading`](../../testbed/checks/bugs/tests/connectors/a_servers_old_disk_lifts_a_cut_on_an_older_reading.py)
