# An output that a deploy declared `hold` got its old fail-safe

**How it showed.** A switch was given a dead band. In the dead band its old lease ran out, the old fail-safe opened it, and it
stayed open.

**Found by** a tester.

**Cause.** An answer of `hold` left the last write, with its lease, as it was.

**Fix.** The first answer under the new declaration cancels the lease. The driver is given the same write again, with no lease and
marked as in force.

**Cost.** A client of the socket can see a version a second time, with `"new": false`.

**Test.** `an_output_that_is_newly_declared_hold_keeps_its_value_and_is_not_actuated`, and
`an_output_that_a_deploy_declares_hold_is_left_as_it_is` in the simulator. The first case now passes.
