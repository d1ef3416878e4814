# Traffic can still be twice its usual rate two seconds after a narrow link has healed

**How it showed.** In the case `traffic` of the outside check's `rest`, the rate from 2 to 4 s after the healing was 1.6 to 2 times the usual, in three runs of ten. The limit is 1.5. Control was back in time in the run that first showed it.

**Found by** the outside check.

**Cause.** It has not been traced. It shows on `bd18b34a` and on `398f16fe` alike.

**Open.** No fix has been tried. It has no test but that case, which CI does not run.
