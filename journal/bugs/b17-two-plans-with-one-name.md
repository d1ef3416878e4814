# B17: two plans could have one name

**How it showed.** By reading. A frame carries only its plan's name, which had 32 bits. Two plans with one name would have mixed their frames.

**Found by** a review.

**Cause.** The hash was cut short, to save four bytes in each note.

**Fix.** The name has 64 bits.

**Cost.** Four bytes in each note. The formats of notes, slices and assignments have changed, so an upgraded gateway fetches its assignment again.

**Test.** `no_two_revisions_of_a_scope_have_one_name` names 400,000 revisions, among which 32 bits would give about 19 pairs.
