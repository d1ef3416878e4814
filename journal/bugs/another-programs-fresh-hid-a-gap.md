# Another program's `fresh` hid a gap from a timer

**Found by** a tester (a model) who wrote none of the code. It is row P4 of the list of `d9c0dde5`.

**How it showed.** One team's program reconnects an inverter after 12 s of normal voltage. Another's only declares the same sensor `fresh 10 min`. The sensor was silent for 2.4 s, the timer counted on through that, and the inverter reconnected early.

**Cause.** A sensor has one past for all programs. A gap was written into that only if the sample had run out by the longest age that any of them allowed.

**Fix.** The past has only samples. The waits between them are kept beside it, and each duty judges by its own shelf life whether its reading was missing in one.

**Tests.** The story `another_programs_fresh_hides_a_gap_from_a_timer`. **Cost.** None.
