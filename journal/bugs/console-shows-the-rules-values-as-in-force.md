# The console gave the rules' values as those in force

**How it showed.** During a stop, a preview said "In force 7.084". Under an override of 1, "why" said that a line had set it to 1.99, and it said the
same of a state's rate. This is row H8 of the list of a79917ef.

**Found by** a tester (a model) who wrote none of the code.

**Cause.** Both show what the rules compute, in words that claimed more.

**Fix.** Previews and shadows say that overrides are left out, while there are any. A rule "set" a value only if that is in force.

**Cost.** None.

**Test.** In the browser, "a stop is given, confirmed by every inverter".
