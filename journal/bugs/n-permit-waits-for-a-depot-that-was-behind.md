# A gateway waited 4 s for its permit, behind a depot that had been paused

**How it showed.** In seed 25001719, on 8a4775ea, a `hold` output had its new value 0.38 s later than promise 1 allows. Every gateway had restarted with a corrupt disk, on harsh links. Their area's only depot was paused, and had a twentieth of a core.

**Found by** the fault search.

**Cause.** It has nothing to do with `hold`. The depot was strained as it woke, said so in its receipts, and the gateways' first requests for a permit came to nothing. A gateway checks in with a strained host only once in 2.5 s.
This gateway's next check-in brought no permit either, and it asks poles to pass a request on only after 3.1 s while a depot answers. So it had its permit 4.4 s after the pause, and the value a second later.

**Fix.** The gateway now [asks sooner at first](a-hosts-old-strain-slows-its-gateways.md).
