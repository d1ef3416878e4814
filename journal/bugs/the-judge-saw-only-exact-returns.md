# The judge saw only exact returns to a value

**Found by** a tester (a model) who wrote none of the code, by reading the judge. It is row J1 of the list of `a79917ef`.

**How it showed.** With dark gateways, 239 of 5,825 steps undid a change on older readings, and `reversal` failed none.

**Cause.** A case was a computed value that the output had had before. Under noise no value comes twice. Fail-safes that the rules give were no cases at all.

**Fix.** Every change that the rules make is a case, to or from the fail-safe too. Its cut is compared, reading for reading, with that of each write of the last 2 s.
The last write alone would not do: a reading that is absent from it could come back older than in the one before.

**What it found.** On the edge of `a79917ef`, 106 of 303 simulated stories and 37 of 67 tests of seeds failed, and every violation that they printed was of this check.
[The rule that mends them](../no-older-cut.md) came with it.

**Tests.** `testbed/verify/tests/checks/reversals.rs`. **Cost.** None in the product. The judge compares more pairs of cuts, which was not timed.
