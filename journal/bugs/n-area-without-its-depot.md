# An area whose depots were down got no change

**How it showed.** The only substation controller of an area died. Standbys covered for it, but no fact or deploy reached the poles for as
long as it was down.

**Found by** a tester.

**Cause.** A pole turned to the keepers only when all its usual sources were silent, and the other hosts of its site counted among those.

**Fix.** A pole pings a depot when it has heard none for 3 s, and asks the keepers once it has heard none for 7 s.

**Cost.** A pole that is no depot's neighbour in a tree sends one more ping every 4 s. A change that is saved just as the depots die reaches
the area up to 10 s later, and after that within about 4 s.

**Test.** `a_pole_asks_the_keepers_only_if_its_depot_is_gone_whoever_else_it_hears`. The first case, on real processes, passes.
