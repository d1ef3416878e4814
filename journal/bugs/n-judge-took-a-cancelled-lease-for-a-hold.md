# The judge took a cancelled lease for a repeated command

**How it showed.** Seed 25001085 failed `duplicate`. Three deploys declared an output `hold`, leased and `hold` again, with one value throughout.

**Found by** the fault search.

**Cause.** The gateway was right: the leased plan must write the value, to start the device's timer. But the third plan cancelled that lease, so the record showed a write with no end, and the judge took it for a command.

**Fix.** The judge asks the plan that made the write. A leased write is judged as any other is.

**Cost.** None.

**Test.** `a_value_that_is_leased_between_two_holds_is_no_duplicate`.
