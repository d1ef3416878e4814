# A revoked gateway was waited for until its next beat

**What was seen.** Under `lease 60 s`, a tester (a model) who wrote none of the code revoked a gateway whose only reading was `optional`. The other gateway of its scope was in fail-safe for 49 s.
To kill it cost nothing. The story is `a_revoked_gateway_fails_its_neighbours_safe_under_a_long_lease`.

**The cause.** A host drops a revoked gateway's frame, and gives no answer until it knows that the gateway is missing. But a call counts as unanswered only once the gateway's next frame is due, and that was most of a lease away.

**The cure.** Under a long lease, a child whose frame has been dropped is due at once, and so is given up in about a second, as under a lease of 2 s. The story then passed three times of three.
The rule would be right under any lease. It is kept to long ones because at 2 s it gains nothing, and would change when packets go.

## It still happens

The story failed in the full tests, and then in 7 of 38 runs of two builds, as often before this round's work on speed as after. It failed in all six of those that were started together on a quiet machine, so it is probably a race between the hosts. **It is open again.**

**Tried.** A twin that has yet to hear of the revocation could vouch for the gateway. With such word ignored, the story still failed in 1 run of 16, so that change was not kept.
