# A draft was said to be overtaken by its own deploy

**How it showed.** After a draft was deployed with an output to leave, it stayed, under a warning. This is row H8 of the list of a79917ef.

**Found by** a tester (a model) who wrote none of the code.

**Cause.** A draft ended when its text was in force, and the keepers add rules for such an output.

**Fix.** It also ends when a later deploy is its text followed by those rules.

**Cost.** None.

**Test.** In the browser, "a draft ends when it is deployed with rules added".
