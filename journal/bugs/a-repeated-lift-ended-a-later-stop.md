# A lift that was repeated with its id ended a later stop

**How it showed.** A lift's outcome was unknown. The operator gave a new stop, and then repeated the lift as advised. Both stops ended.

**Found by** a tester (a model) who wrote none of the code.

**Cause.** A request's age counted from the start of its process, and the new leader had never seen the first try.

**Fix.** The last twelve digits of an id that the client makes are its time, and a request's age counts from that. Listing the overrides first and naming them was rejected, since a repeat would list the new stop too.

**Tests.** `only_an_id_that_was_made_here_has_an_age`, and the story `repeated_lift_ends_a_later_stop`.

**Cost.** None.

**An id that the operator chose** has no time. So the command line notes the first try of each such lift in a file, and dates a repeat by that. The story is `lift_repeated_under_a_chosen_id_ends_a_later_stop`.
A repeat from another machine, whose first try no leader saw, cannot be told from a new lift.
