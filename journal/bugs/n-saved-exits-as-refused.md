# A saved change exited as refused

**How it showed.** `poletop put ... >>log`, on a full disk, saved the change and exited with 1, which means that it will never take effect.

**Found by** a tester.

**Cause.** A failure to print came before the exit status.

**Fix.** The status tells what became of the change, whatever could be printed.

**Cost.** None.

**Test.** `a_change_that_is_saved_says_so_by_its_status_even_if_it_cannot_print`. The first case passes.
