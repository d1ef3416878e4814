# The console's count of confirmations looked live

**How it showed.** "150 of 150 devices" stayed green after a gateway had died. This is row O15 of the list of a79917ef.

**Found by** a tester (a model) who wrote none of the code.

**Cause.** A count asks every gateway, so it is made once, and the page did not say so.

**Fix.** The count bears its time, and says what is known of each device that has not confirmed.

**Cost.** None.

**Test.** In the browser, "a stop is given, confirmed by every inverter".
