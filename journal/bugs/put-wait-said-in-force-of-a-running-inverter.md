# `put --wait` said "In force" while the tagged inverter ran

**Found by** testers (models) who wrote none of the code. Row C1 of the list of d9c0dde5. Three found it.

**How it showed.** The command exited with 0 for an inverter that was unplugged, had not polled, disobeyed, was under an `--at-least`, or was not claimed by the tag's program.
`delete --wait` left out a device that had lost its last claim. A repeat of a put whose row had since been deleted exited with 0 beside its own warning.

**Cause.** `reach.rs` compared only revisions, and only for devices that some plan still had.

**Fix.** It uses [the one verdict](../verdicts.md), which rests on what the driver has seen. Dropped outputs count, and so do devices to which the row would give a value if its program claimed them.
When all follow, the command repeats its request, to learn whether the row was undone meanwhile. A keeper that may be behind confirms nothing.

**Test.** The five stories of the row, from `put_wait_confirms_a_tag_at_an_unplugged_inverter` on, and `put_wait_confirms_a_tag_that_its_inverter_does_not_follow`.

**Cost.** The wait lasts until the next read-back, and for an inverter that ramps, until it is down. By IEEE 2030.5 it lasts a poll and a post. A report has one more byte for each output.
