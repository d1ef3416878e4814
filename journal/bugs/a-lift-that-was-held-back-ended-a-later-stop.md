# A lift that a link held back ended a stop that was given meanwhile

**How it showed.** A lift by force was held for 2 s, and ended a stop that was given a second after it left.

**Found by** a tester (a model) who wrote none of the code.

**Cause.** Its age was counted back from its arrival, which leaves out the time on the link.

**Fix.** Both ends count it from the opening of the connection, as they do a deadline.

**Tests.** The story `lift_that_a_link_holds_back_ends_a_later_stop`.

**Cost.** None.
