# A living gateway that is moved to a dark area is dropped, and its cut lifts

**How it showed.** A deploy moved a bus with an `optional` 1.08 pu to a dark area, and the others rightly failed safe. Its link then dropped for 3.5 s. They got full power, and kept it when it was back. Before `285fc692` they stayed in fail-safe.

**Found by** a tester (a model) who wrote none of the code, on `4b367692`. Suggested rank: 2.

**Cause,** by reading. `left_for` is the least over the frames that are held, so a gateway that is missing for a moment counts as having left. The old plan then ends, and nothing can hear it again.

**Fix.** An old plan is not taken to be left while its answer lacks a gateway of a site that it reaches. And a gateway keeps the last plan that was answered until a later one hears it, so that its old hosts can say that it [is alive](../known-to-be-alive.md).

**Test.** The story `a_gateway_moved_to_a_dark_area_is_dropped_and_its_cut_lifts`, in `testbed/checks/bugs`, and `a_gateway_that_is_moved_to_a_dark_area_is_done_without_only_while_its_link_is_down`.

**Cost.** Such a gateway runs two plans for as long as the area is dark.
