# A save that freed room elsewhere skipped the limit

**Found by** a tester (a model) who wrote none of the code. It is part of row A7 of the list of `a79917ef`.

**How it showed.** A gateway was given 2.4 MB of rows, and went on following the old ones.

**Cause.** Sizes were checked only if the total grew.

**Fix.** Each gateway and site is always checked. One that is too large may shrink or stay, but not grow.

**Tests.** `neither_a_move_nor_a_save_that_frees_room_elsewhere_overfills_a_gateway`. **Cost.** None.
