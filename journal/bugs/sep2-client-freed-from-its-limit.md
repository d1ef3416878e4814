# A real IEEE 2030.5 client was freed from its limit and from the stop

**Found by** a tester (a model) who wrote none of the code, on `d9c0dde5`.

**How it showed.** `py20305` lifted its limit under the stop when its home was renamed while its area was down. It kept 5 kW for good when its registration was deleted, and 6 kW when its home was taken from its aggregator.

**Cause.** Three places said "nothing" where the truth was "unknown". The driver took a device that was in no assignment after 5 s to be unclaimed, and served an empty default. A deleted registration hid the device. So did a change of owner. On a 404 this client forgets its default, and has nothing to go back to.

**Fix.** See [the decision](../sep2-unknown-is-never-free.md).

- A default never loses an output. A renamed device is told what it was last told until its new row's setpoints are known.
- A new device counts as unclaimed only once a permit names it, and the assignment is as new as that permit. The gateway asks for such a permit.
- A device that its client has read is never hidden. The server saves its deleted registration again at once.
- A client that loses such a device keeps it on its list, with its controls cancelled and the default, which follows later stops. Its posts get 403.

**Cost.** An aggregator's list keeps the homes that it has lost, for as long as it has any other. A registration cannot be deleted while its device is served. An output that a device no longer has stays in its default until its LFDI has left the grid.

**Tests.** The stories `a_renamed_home_is_freed_while_its_area_is_down`, `a_deleted_registration_frees_the_real_client_from_the_stop` and `a_home_that_is_taken_from_its_aggregator_keeps_its_limit`. In Rust, `a_new_home_is_told_that_it_has_no_limit_only_once_its_gateway_knows_that` and `an_aggregator_that_loses_a_device_that_it_has_read_keeps_only_the_default_and_can_post_nothing`.
