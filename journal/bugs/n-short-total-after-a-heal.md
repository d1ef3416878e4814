# When a cut area came back, a total lacked a gateway that was never out of touch

**How it showed.** Three areas shared an optional total, on good links, and one was cut off for 8 s. In two heals of seven, devices of the others were written a total that lacked one of
their own gateways, for up to 40 ms.

**Found by** a tester, on real processes.

**Cause.** The hub's host in the cut area had given everyone else up, and heard them again one by one. Its answer won as soon as it lacked fewer gateways, since frames count them and do not name them.
In simulation, 21 heals of 24 on a village showed it.

**Fix.** A frame says whether it is *recovering*: it still lacks gateways, and some part behind it has regained others in the last 1.2 s. Such a frame does not take the place of another host's, while that one is fresh and its host is
replying. Nor does it move an edge's reach. The believed host's own frames are taken as before, so the total grows from what the device already had.

The first idea was to doubt the others for a second. That would have been a fail-safe whenever one of two dead gateways came back.

**Cost.** A frame has one more byte. While some gateways return and others stay away, a host that covers more is changed to up to 1.2 s later, or a renewal more in a calm scope. A silent host is left at most 200 ms after its last note.
If links heal over a second apart, the two hosts are truly partial, and the one that lacks fewer gateways wins as before.

**Test.** `no_total_lacks_a_gateway_of_its_own_side_when_an_area_comes_back` in the simulator, and `no_total_lacks_a_gateway_that_was_never_out_of_touch_when_others_return` at a gateway.
The tester's case, on real processes, then had no short total in seven heals.
