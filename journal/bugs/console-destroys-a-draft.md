# The console destroyed a draft

**How it showed.** "Open as draft" on an old deploy replaced the edits in the editor. This is row H8 of the list of a79917ef.

**Found by** a tester (a model) who wrote none of the code.

**Cause.** Nothing looked for a draft first.

**Fix.** It asks, if there is one.

**Cost.** None.

**Test.** In the browser, "a draft is checked again after a failure, and is not replaced unasked".
