# `UTC+10` was ten hours behind

**Found by** a tester (a model) who wrote none of the code. It is part of row I1 of the list of `a79917ef`.

**How it showed.** With `time_zone = "UTC+10"`, a gateway's clock was 20 hours wrong, and nothing was said.

**Cause.** A name that is no zone's is read as a POSIX rule, which counts its hours westwards.

**Fix.** A rule is refused if it names UTC or GMT with an offset, or has a plus sign and no summer time. Reading it eastwards was weighed, but that would move the clock of anyone who had meant the rule by 20 hours, unasked.
`EST-5` is still taken as a rule, since `CST-8` and `PST-8` are the true rules of China and the Philippines.

**Tests.** `an_offset_whose_sign_is_in_doubt_is_refused`, and the story `gateway_zone_utc_plus_is_reversed`. **Cost.** None.
