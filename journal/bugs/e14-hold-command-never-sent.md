# E14: a second, equal `hold` command was never sent

**How it showed.** The rules asked twice, 6 s apart, to close a switch that cannot be read back. The second write was reported as
written, and the device got nothing.

**Found by** a review.

**Cause.** The register map compared values, and took an equal one for one that it had sent.

**Fix.** It sends each new version of a `hold` output. Only a command that may be in force already is first read back.

**Cost.** None.

**Test.** `each_command_is_sent_once_though_it_equals_the_last`. The first case now passes.
