# W13: a float with its words swapped was confirmed, and saved as 0

**How it showed.** A Modbus master sent 2.5 with its low word first. That reads as 2.3e-41, which was rounded to six places, lay within
the range `[0, 5]`, and was saved as 0. The integers 3 and 1050 did the same. IEC 104 shares the code.

**Options.**

| rule | refuses 2.5 swapped | 3.3 swapped (4.2e-8) | 1.4e-6 | takes 1/3 |
| --- | --- | --- | --- | --- |
| No subnormal floats | yes | no | no | yes |
| Nothing that rounds to 0 but 0 | yes | yes | no: it saves 29% less | yes |
| Nothing with over six places | yes | yes | yes | no, and masters that compute send such values |
| **Rounding may change a value by 0.01% at most** | yes | yes | yes | yes |

Every value of 0.005 or more passes the last rule. Not-a-number and the infinities fail it, so they no longer depend on a point having a range.

**What is left.** A swapped float can happen to be an ordinary number within the point's range. Nothing in the request tells that from one that was meant.
Only a narrow `range` guards against it.

**Test.** `a_value_that_cannot_be_saved_as_it_was_sent_is_refused`.
