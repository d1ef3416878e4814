# A keeper whose clock had stood still said that no stop was in force

**Found by** a tester (a model) who wrote none of the code.

**How it showed.** A follower's machine was paused with its clock, and a stop was saved and obeyed. When it woke, it answered a waiting request with no overrides, and no doubt.

**Cause.** A leader's word served every viewer for 500 ms of the keeper's own clock, and those had not passed.

**Fix.** The list of overrides, and a count of one, use only a word that was asked for after the request came. Requests that wait together still share one.

**Test.** The story `a_keeper_whose_clock_has_stood_still_says_that_no_stop_is_in_force`.

**Cost.** Each such request waits for a round among the keepers. Other looks still share a word for 500 ms, so for that long a keeper that wakes may show old facts with no `NOT CURRENT`.
