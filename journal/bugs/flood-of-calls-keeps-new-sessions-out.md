# A flood of calls keeps new sessions out

**How it showed.** The threat model said so. It is row K20 of the list of a79917ef.

**Found by** the model that wrote the threat model.

**Cause.** All callers share one budget for handshakes.

**Fix,** in part. For a second after that has run out, no call is answered from an address that has sent a bad one. A grid with no bad calls behaves as before.

**Cost.** A good caller that shares its address with a bad one waits too.

**Open.** A flood from forged addresses, or of recorded calls, still works. The usual cure is a cookie that proves the address, which has not been tried. It needs a new kind of
packet, and a reply to every call that is turned away, so an overloaded node would send more.

**Test.** `a_flood_of_calls_from_a_few_addresses_keeps_no_other_caller_out`, and `known_issue_a_flood_of_calls_from_forged_addresses_keeps_no_caller_out`.
