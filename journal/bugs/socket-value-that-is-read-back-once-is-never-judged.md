# A value that a client reads back once is never judged

**How it showed.** A client answered a write of 0 with one `status`, whose value was 1. `watch` showed a sound 0 for good.

**Found by** a tester (a model) who wrote none of the code.

**Cause.** `Holding::trouble` needs two reports of the same value, 2 s apart.

**Not fixed.** The story `socket_value_that_is_read_back_once_is_never_judged` shows it.
