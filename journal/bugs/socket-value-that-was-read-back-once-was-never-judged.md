# A socket client's value that was read back once was never judged

**How it showed.** A client answered each write with one `status`. It was sent 0 and said 1, and `watch` showed a sound 0 for good.

**Found by** a tester (a model) who wrote none of the code.

**Cause.** Only two equal values, 2 s apart, counted as a trouble. So a value that flickered in its last digit was never judged either.

**Fix.** The value of a `status` stands until the next, as its status does, and is judged after 2 s. A reading of `limit_kw` is still only of its moment, since a slow one may have been taken on the way. Values within the error of a reading count as one. A new write that suits the value ends the trouble.

**Cost.** A client that reads back too early, and never again, has its output shown as `unwritten`.

**Tests.** `a_status_with_another_value_stands_until_the_next_and_a_flicker_hides_none`, and the story `socket_value_that_is_read_back_once_is_never_judged`.
