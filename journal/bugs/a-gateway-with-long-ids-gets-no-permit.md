# A large gateway with long ids never got its permit

A tester (a model) who wrote none of the code found it: row F5 of the list of a79917ef.

**How it showed.** A deploy gave one gateway 30,000 inverters with ids of 76 characters. It was saved, and the gateway then wrote nothing, not even a stop.

**Cause.** The compiler bounded the deflated assignment. A permit lists each device plainly, and one of over 2.3 MB was dropped by its sender.

**Fix.** The compiler refuses a plan in which the names of one gateway's devices take over 2.2 MB.

Deflating the permit would have served this grid. It was not built, since a few kilobytes from a stolen key could then make a node decode megabytes.

**Test.** `a_gateway_whose_permit_could_not_be_sent_is_refused`, and the story `a_large_gateway_with_long_ids_never_gets_its_permit`.

**Not covered.** A permit also lists the gateway's devices that the program neither reads nor writes, and those are not counted.

**Cost.** None for a grid that worked, unless its ids were within 5% of the limit.
