# A phase that was lost before its gateway started was ignored

**How it showed.** Row K7. With 1, 0.09 and 1 pu on a three-phase inverter, `lowest_pu` was 1.

**Found by** a tester (a model) who wrote none of the code.

**Cause.** Any terminal that had always been under 0.1 pu was taken for unwired.

**Fix.** If the device says that it has three phases and two are sound, the other counts. A meter's last terminal is excepted, since it is spare on a split supply.

**Tests.** `a_phase_that_was_lost_before_the_start_is_told_from_a_spare_terminal`.

**Cost.** None.

**What is left.** A phase that reads exactly 0, or two that are lost together, give the registers of a device with fewer phases that uses the same model. Many do, so no driver can count those.
