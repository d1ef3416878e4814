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

## The second fix

**How it showed.** Another tester typed a number beyond the point's range. Swapped, it spelt one within it, which was saved, and was taken for proof of the master's order. So the next was saved wrongly too.

**Cause.** The rule took "out of range" for "nobody can have meant it". But operators type such numbers.

**Fix.** The range has no say. Each order reads as nonsense, as a computed number or as a typed one, and the likelier wins. Only nonsense in one order proves the other. A master that has proved the wrong order is remembered too, so its computed values are refused where both orders look alike.

**Tests.** `a_swapped_float_is_refused_though_it_was_typed_beyond_the_range`, `a_master_that_has_shown_that_it_swaps_words_has_no_computed_value_saved`, and the story `a_swapped_float_beyond_its_range_is_saved`. Each failed before.

**What no outstation can tell.** Let *x* be in range, and let another master mean *x* with its words swapped. Both send the same four bytes, so as a first command either both are saved or both are refused.
Refusing all such would shut a sound master out of about a fifth of its values. So a swapped value is still saved if it reads as a typed number and the meant one does not, or if the two look alike and its master has yet to send nonsense.
