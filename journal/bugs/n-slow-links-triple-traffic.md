# Links that were too slow for any lease carried three times their usual packets

**How it showed.** With 400 to 600 ms each way between controllers, nine draws of ten sent about 5,900 packets in 20 s, where the calm is 2,000 and the test allows 5,000.
The test's own draw was the tenth, and it failed as soon as another fix moved the timing.

**Found by** that test.

**Cause.** Every answer was old enough to seem to be saving a lease, so it went loud, twice a second, and each drew a reply. A strained edge is meant to keep one frame on the way.

**Fix.** Between controllers, a strained edge whose replies take over 800 ms sends nothing out of turn while a loud ask is on its way. Eight draws sent 4,100 packets or fewer.

**Cost.** On such a link news can wait for a round trip.

**Test.** `links_that_are_too_slow_do_not_multiply_traffic`.
