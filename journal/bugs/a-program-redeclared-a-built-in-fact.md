# A program that redeclared a built-in fact shut out new IEEE 2030.5 clients

**Found by** a tester (a model) who wrote none of the code, on release 0.6.0. A limited key declared `sep2_registered` with one column. Every registration then got 503.

**Cause.** A program's declaration took the place of the built-in one, and the server's rows no longer fitted.

**Fix.** A built-in fact is shared with all, so `check` and a deploy refuse another declaration of it. Under one that is in force already, the server's rows are checked against the built-in one, and `status` has an alarm.

**Cost.** Such a program must list every column.

**Tests.** The story `program_that_reads_registrations_shuts_out_new_clients`, and `a_built_in_fact_is_declared_as_it_is_built_in`.
