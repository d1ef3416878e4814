# Deleting one waiting row deleted others

**How it showed.** A row of `quota` was put under the key (inverter). A deploy widened the key to (inverter, hour), and a second row was put for the same inverter. Under a program with no `quota`,
a `delete` of the first row, with all its cells, took both.

**Found by** a tester.

**Cause.** With no declaration to give the key, the delete borrowed that of an earlier put or delete, and dropped the other cells that had been typed.

**Fix.** Each typed cell counts whose column is in the key of any put, delete or kept program of that fact. If that narrows the delete and no row is left for it, it is refused.

**Cost.** Such a delete reads the programs that are kept. One with a wrong value in a column that was once in the key is refused, where it used to be ignored.

**Test.** `a_delete_of_a_waiting_row_takes_no_other_whatever_keys_the_fact_has_had`. At first a text such as `007` was taken for a number, and hid the row with `7`: `a_delete_of_a_waiting_row_tells_texts_apart_that_look_like_one_number`.
