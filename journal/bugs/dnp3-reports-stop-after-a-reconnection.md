# A DNP3 master got no more reports after it reconnected

**How it showed.** A master cleared the restart flag, enabled its classes, and later connected again. It got no more unsolicited events, and nothing
told it so. This is row H6 of the list of a79917ef.

**Found by** a tester (a model) who wrote none of the code.

**Cause.** The cleared flag was kept with the master's events, and the enabled classes with the connection. Only the flag obliges a master to enable
them again.

**Fix.** The enabled classes are kept beside the flag, so both last or both are lost.

**Cost.** None.

**Test.** `reports_go_on_after_a_new_connection`.
