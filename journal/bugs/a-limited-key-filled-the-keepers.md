# A limited key filled the keepers

**Found by** a tester (a model) who wrote none of the code, on release 0.6.0. A key for one fact put rows until a crew's tags were refused. Another gave the stop until, after a restart, no keeper could lead.

**Cause.** The keepers' room was one pool, and any key's single rows could use the margin for emergencies. Only the first put of a batch was weighed, and a put that replaced a row was not weighed at all, however large. A stop is never refused, and nothing limited how many there were.

**Fix.**

- The store counts its rows by operator. A limited key's may need half of the spare memory, and none of the margin. A key with under about fifty rows, as a crew's has, is treated like one with no limits.
- Puts share a compile only while there is room for all of them beside the margin. Nearer to full, each is weighed.
- A limited key's new stop lifts its earlier ones. The new one is logged first, and a gateway loosens only under a manifest of which it has every part.

**Options.** To answer a repeated stop with no new entry would save the history too. But a leader that has been deposed might then call a stop saved which its successor had lifted, and a stop must not wait for a read. Equal shares for all limited keys would need the keepers to know which keys exist, and they do not.

**What is left.** The archive still gains a line for each change by any key, and schedules are held only by the margin.

**Cost.** A limited key can fill about two fifths of what it could.

**Tests.** `a_limited_key_that_fills_its_share_leaves_room_for_everyone_else` and `a_limited_keys_repeated_stops_are_one`. The stories `a_limited_key_fills_the_keepers_and_a_crews_tag_is_refused` and `a_limited_keys_stops_overfill_the_keepers` are heavy, and need idle cores to show it.
