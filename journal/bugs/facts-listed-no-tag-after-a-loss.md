# With the keepers lost, `facts` said "No rows" while tags held

**Found by** testers (models) who wrote none of the code. Row C7 of the list of d9c0dde5.

**How it showed.** Every keeper started empty, and a tag still held its inverter. `facts` listed nothing, and `why` and `watch` advised a deploy, which would have lifted the tag.

**Cause.** `facts` trusted a leader's word alone. The others had the warning in their answer, but a refusal has no place for one.

**Fix.** `facts` says `NOT CURRENT` after any loss. A look at keepers that have lost everything is refused with that reason, and advises a restore.

**Test.** The story `facts_lists_no_tag_while_lost_tags_are_in_force`.

**Cost.** None.
