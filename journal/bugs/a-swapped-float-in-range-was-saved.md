# A swapped float that spelt a number in range was saved

**How it showed.** Row K8, the rest of [W13](w13-a-swapped-float-was-saved-as-zero.md). Of the hundredths from 0 to 100, 399 were confirmed as other numbers when sent with the low word first.

**Found by** a tester (a model) who wrote none of the code, in the project's own documents.

**Cause.** W13 said that nothing in the request tells such a value from one that was meant. That was a wrong guess: a typed number is short, and the same with its words swapped is not.

**Fix.** A Modbus value of over five digits is refused if, swapped, it is one of five or fewer that the point also takes. That does not apply to a master whose last telling value could be taken only with its high word first.

| range and step | misread before | with a rule of four digits | of five |
| --- | --- | --- | --- |
| 0 to 5 by 0.001 | 118 | 1 | 1 |
| 0 to 100 by 0.01 | 399 | 2 | 2 |
| 0 to 5,000 by 0.1 | 1,777 | 1,238 | 5 |

The figures are from a model of the rule, without its memory of masters.

**Tests.** `a_swapped_float_that_spells_a_number_in_range_is_refused_unless_its_master_has_shown_its_order`.

**Cost.** The rule alone refused up to 139 of a million random values that were sent rightly. With the memory, only a master's first command after the outstation starts runs that risk.

**What is left.** A value that is long either way, or short either way, has the very bytes of one that was meant.
