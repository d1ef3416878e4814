# Revoking an area's last controller passed in silence

**How it showed.** The revoked controller was left running, and its gateway went on obeying it.

**Found by** a tester.

**Cause.** Only a host tells a gateway of a revocation, and the site had none left.

**Fix.** The answer to `revoke` says so, and what to do. The gateway still cannot be told: it calls only its hosts, as the
threat model says.

**Cost.** None.

**Test.** `revoking_the_last_controller_of_an_area_is_warned_of`. The first case, which accepts a warning, now passes.
