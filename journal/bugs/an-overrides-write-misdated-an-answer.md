# The judge took an override's write for the time of an answer

**Found by** a tester (a model) who wrote none of the code, in seed 79002248. It is part of row J6 of the list of `a79917ef`.

**How it showed.** `omission` failed a value that lacked a gateway, though that gateway had been killed before the answer was made.

**Cause.** Traces do not say when an answer was served, so the judge took the time of the first write with a new version. But a lift had made that version, 70 ms before the kill, and the answer had only renewed it.

**Fix.** While an override, a lift or a new fail-safe may have made a write, it dates an answer only if it has that answer's own new value.

**Tests.** `the_write_of_an_override_does_not_date_the_answer_that_first_renews_it`, and the seed.

**Cost.** At those times an answer may be dated by the end of its lease, as a renewal always is. So an outage that begins up to 2 s later excuses it.
