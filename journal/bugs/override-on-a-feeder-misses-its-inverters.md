# An override on a feeder covered none of its inverters

**How it showed.** `bus.csv` had the header `Feeder`, and the program did not declare that column. An override on `feeder/f1` was saved, and bounded
nothing. This is row O2 of the list of a79917ef.

**Found by** a tester (a model) who wrote none of the code.

**Cause.** A column that is not declared links rows to the table that it is called after, and that name was taken as the file spelt it. Nothing then
checked that a row had any device.

**Fix.** Links are filed under a name's letters, as columns are found everywhere else. An override is refused if any row that it names has no device
of the output's table, whatever the reason.

**Cost.** An override can no longer be put on an empty feeder or bus ahead of its first device.

**Test.** `a_row_finds_its_devices_however_a_header_is_spelt_and_one_that_finds_none_is_refused`.
