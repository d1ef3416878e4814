# When a cut area came back, a total lacked a gateway that was never out of touch

**How it showed.** Three areas shared an optional total, on good links, and one was cut off for 8 s. In two heals of seven, devices of the others were written a total that lacked one of
their own gateways, for up to 40 ms.

**Found by** a tester, on real processes.

**Cause.** By reading: the hub's host in the cut area had given everyone else up, and hears them again one by one. Its answer wins as soon as it lacks fewer gateways, since answers count them and do not name them.

**Open.** No fix has been tried. What is left is that a part which hears a neighbour again, after giving it up, doubts the others for a second, as one that has just woken does.

**Test.** `known_issue_no_total_lacks_a_gateway_that_was_never_out_of_touch_when_others_return` is expected to fail. It shows only the gateway's side.

**Cost.** None so far, since it has no fix.
