# Standbys served on after a pause that every host shared

**Cause.** In each pause of all controllers a gateway rightly asks every host. Each standby then sent it moves and renewals for most of the time until the next pause, and one that is nearer the root came first: for 2.04 s in a row, where 2 s are allowed.

**Fix.** If the urgent note waited while the standby itself was held up, and a better twin has been heard since, the standby gives its echo and no more.

**What it gained.** Over 20 draws, the mean of the worst pole's longest time with standbys fell from 1.14 s to 0.86 s with pauses of 0.35 s, and from 1.30 s to 0.73 s with pauses of 0.6 s. One draw of the 40 is still over 2 s (2.35 s), where three were.

**What did not help.** Over 12 draws, withholding moves but not renewals gave 1.11 s and 1.56 s, against 1.18 s and 1.38 s. Keeping silent for a whole lease gave 0.73 s and 0.74 s over 20, also with one draw over 2 s, and would hold news back for longer.
