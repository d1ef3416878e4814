# `init` seemed to take a role away

**How it showed.** `init --operator ann=view` wrote over an administrator's profile and said nothing. Her own copy still deployed.

**Found by** a tester.

**Cause.** A certificate lasts until its name is revoked.

**Fix.** It is refused, with the advice to revoke the name.

**Cost.** None.

**Test.** `a_second_run_can_promote_a_person_and_does_not_pretend_to_demote_one`. The first case passes.
