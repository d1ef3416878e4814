# A put is never confirmed under a negative failsafe

**Found by** a tester (a model) who wrote none of the code.

**How it showed.** A model 704 inverter has a fail-safe of -1 kW, and follows a cap. `put --wait` says that it holds another value, and exits with 4. The build before `5e08ae80` confirmed it.

**Cause.** `reverts_above` compares the reversion value with the fail-safe as declared, and not with what the registers can hold of that.

**Fix.** The reversion value is compared with what the inverter can hold of the fail-safe.

**Cost.** None.

**Test.** The story [`a_put_is_never_confirmed_under_a_negative_failsafe`](../../testbed/checks/bugs/tests/teams/a_put_is_never_confirmed_under_a_negative_failsafe.py).
