# B6: a revoked administrator, with a pole's key, could cut a gateway off for good

**How it showed.** The two sent a gateway its own true assignment, with revocations of all its hosts. It saved them, and never heard an honest host again.

**Found by** a review.

**Cause.** No seal covered the revocations that came with an assignment, and a gateway cannot know which administrators have been revoked.

**Fix.** Each assignment has a digest of its slice's revocations, under the keeper's seal. A gateway learns only those that make up that digest, as a
controller learns only those in a sealed slice.

**Cost.** The format of assignments has changed. Each is one byte longer, or 33 once anyone is revoked.

**Test.** `a_revocation_that_no_keeper_has_sealed_shuts_nobody_out`. The first case passes on real processes.
