# `why` gave a slow meter's reading as young

**Cause.** It gave every reading of a gateway the age of their frame. A slow meter's sample is [held](../declared-ages.md), so that age was a fraction of a second.

**Fix.** Where a duty has any unusual lease or `fresh`, the gateway's record of each step has the age of each reading, and `why` adds the time on the way. One true age for the whole frame would have called a quick sensor beside that meter old.

**Test.** The story `why_calls_a_slow_meters_old_reading_young`.
