# A limit was shown as in force, though its socket client read back another

**How it showed.** A client reported `limit_kw = 100` under a cap of 0. `watch` and SCADA showed a sound 0.

**Found by** a tester (a model) who wrote none of the code.

**Cause.** A write counted as written once its line was sent. What was read back went only to the count of an override.

**Fix.** An output is unsupported once it has been read back for 2 s at one value that is not the one wanted. A value that moves may be ramping, and a lower limit may be the device's rating, so neither counts.

**Tests.** `an_output_that_its_client_goes_on_reading_back_otherwise_is_not_called_written`, and the story `watch_shows_a_limit_that_its_client_reads_back_otherwise`.

**Cost.** None.
