# A stop was called saved because another operator had used its id

**How it showed.** Ann and Bob each gave `stop --id wo-12`, and both were told "Saved". Ann lifted hers, and every inverter ran. This is row O5 of the
list of a79917ef.

**Found by** a tester (a model) who wrote none of the code.

**Cause.** A repeat was known by its id and its words. But the same words from another operator are another stop, and another lift.

**Fix.** One function answers every repeat, from the ledger or the archive. It refuses an override, a stop or a lift whose id another operator has
used, and names that operator.

**Cost.** Bob must give his stop again, with another id or none.

**Test.** `a_stop_is_not_called_saved_on_the_strength_of_another_operators_or_of_one_that_is_lifted`.
