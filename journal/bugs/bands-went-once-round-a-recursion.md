# Bands went only once round a recursion

**Found by** a tester (a model) who wrote none of the code. It is part of row V8 of the list of `a79917ef`.

**How it showed.** A reading was passed along links that go both ways, and compared at the far end. Its cut waited for a renewal.

**Cause.** The steps were gone through once, from last to first. In a recursion a step can be given its room after it has been passed, so the reading got none of it. A recursion that had faulted was also taken to have read a mark, its own, so nothing that it read was made busy.

**Fix.** The steps of a recursion are gone through each way in turn until no slack narrows. After 16 passes all that it reads is busy. Only marks from outside it count as read.

**Tests.** `room_is_handed_all_the_way_round_a_recursion`, and the story `reading_behind_a_recursion_waits_for_a_renewal`. **Cost.** Up to 16 passes where there was one, in recursions that carry values.
