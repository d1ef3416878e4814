# An IEEE 2030.5 server's old disk undoes the stop in a dark area

Found by a tester (a model) who wrote none of the code.

**How it showed.** Under the stop, the real client `py20305` had a default of 0 W. Its area went dark, and the server came back from an image of its disk from before the stop, with the keepers up. The client was given the old default, and exported 1.5 kW. Release 0.6.0 told it nothing, and it stayed at 0.

**Cause.** `Fleet::recall` (`crates/control/sep2/src/records.rs`) takes whatever `clients.sqlite` has for what was last told, and `Controls::is_unknown` (`controls.rs`) then lets it be served. Nothing shows that the disk is the newest. By reading, a disk that failed to take the stop's record, or a loss of power within its second, does the same.

**Fix.** Open.

**Story.** [`a_servers_old_disk_undoes_the_stop_in_a_dark_area`](../../testbed/checks/bugs/tests/connectors/a_servers_old_disk_undoes_the_stop_in_a_dark_area.py)
