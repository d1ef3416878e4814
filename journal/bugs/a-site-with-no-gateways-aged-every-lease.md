# A site with no gateways aged every lease of its scope

`known_issue_c16_a_flat_tree_on_harsh_links_has_no_relapse` went over its bound. One of its seeds, 50000027, had a fail-safe in 14 draws of 16, though its gateway was wired to its host.

**The cause.** A declared view or an alarm can live at a site that has none of the scope's devices. That site is a leaf of the tree, with no gateways below it. Nobody counts on it, so it sends only when it is called,
and a host calls only after it has allowed for a mirror. On harsh links that was 1.8 s after the last frame. The frame had no readings, but it dated the answer like any other.

**The options.** The compiler could leave such sites out, but alarms are read from them. Such a part could send on the beat, which costs bytes for nothing. Instead its frame now dates nothing,
and is given up at the age of a lease with no wait.

| seed 50000027, 16 draws | draws that fail | answers replaced at over 1.7 s | kB between controllers |
| --- | --- | --- | --- |
| before | 14 | 71 | 24,466 |
| after | 0 | 0 | 23,628 |

The test is `a_site_with_no_gateways_ends_no_lease`.
