# Going back to 88f3375 lifted every `kept` latch

**How it showed.** Row U11 of the list of a79917ef. A tripped inverter got full power, and its version fell.

**Found by** a tester (a model) who wrote none of the code, on `a79917ef`.

**Cause.** Today's state file begins in format 3, which that release takes for damage.

**Fix.** A gateway that was upgraded from format 1 begins its file in that format, with a count of starts that the release believes. No one heading suits every release.

**Test.** `the_release_that_a_gateway_came_from_finds_its_states_though_their_device_has_left_since`, and the story `going_back_to_88f3375_lifts_every_kept_latch`.

**Cost.** The gateway of a79917ef refuses such a file, so go back only to the release that you came from.
