# `explain` ignored the loss

**Found by** a tester (a model) who wrote none of the code.

**How it showed.** With `--loss 0.6 --burst 30` it said that the deadline was met, where a simulation had 94% of the time in fail-safe.

**Cause.** Of two links' models it took the one with more delay, and dropped the other's loss. It also allowed for one burst at any rate of loss.

**Fix.** A hop has the worse loss of its two ends. Above 5%, more bursts are allowed for.

**Tests.** The story `explain_says_met_whatever_the_loss`. **Cost.** None.
