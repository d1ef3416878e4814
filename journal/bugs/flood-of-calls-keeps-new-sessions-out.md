# A flood of calls kept new sessions out

**How it showed.** Row K20. Over 1,000 calls a second, from anyone, left no handshake for a node that had restarted.

**Found by** the model that wrote the threat model.

**Cause.** All callers shared one budget, and none proved its address. QUIC's callers did, but one proven address could take the whole budget, and push the others' unfinished handshakes out.

**A first fix** ignored, for a second after the budget ran out, each address that had sent a bad call. Forged addresses and recorded calls got past it, so it has been replaced.

**Fix.** Once the budget has run out, a caller is sent a token of its address, and repeats its call with that. Such callers share a reserve of 250 handshakes a second. One address has 20 of those at most, and leaves half of the reserve's depth to addresses that have had none for 10 s. QUIC keeps 160 a second for addresses that have had none in the period, and a caller's own oldest handshake makes way for its next.

**Tests.** `a_flood_of_calls_keeps_no_new_session_out`, `a_token_is_good_only_from_its_address_and_a_call_answers_only_one_challenge_that_quotes_it` and `a_caller_that_proves_its_address_without_end_neither_keeps_another_out_nor_displaces_it`. All run in one process, and no flood was tried on real sockets. The older test of a flood counted every reply. It now holds welcomes to the same number, and challenges to one of 20 bytes for each call.

**Cost.** Nothing changes until the budget has run out. A session then takes one more round trip, and each call that is turned away draws a reply of 20 bytes and is repeated once. An earlier release counts a challenge as stray, and calls again as it always did.

**What is left.** A flood from the caller's own address, as behind one NAT, or from thousands that can receive. Budgets by address with no token were turned down on paper, since a source address can be forged.
