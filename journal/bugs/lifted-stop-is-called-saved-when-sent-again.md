# A stop that was sent again after its lift was called saved, with no warning

**How it showed.** A stop's outcome was unknown. It was saved and then lifted, and "Send again" in the console gave a green "Saved" while the
inverters ran. This is row O5 of the list of a79917ef.

**Found by** a tester (a model) who wrote none of the code.

**Cause.** A repeat got the first request's answer, whatever had happened since. Only a stop that had been found in the field had a warning.

**Fix.** The answer to a repeat warns if its override has been lifted, and the console keeps such a receipt until it is dismissed.

**Weighed and left.** It is not refused, since a refusal promises that the request was never saved.

**Cost.** None.

**Test.** `a_stop_is_not_called_saved_on_the_strength_of_another_operators_or_of_one_that_is_lifted`, and in the browser "a stop that is sent again
after its lift".
