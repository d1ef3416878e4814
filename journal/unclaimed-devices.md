# What an override does to a device that no program has claimed

**The problem.** The stop was made to reach such an inverter by listing it as a dropped output, with its rating for a last fail-safe. A tester (a model) who wrote none of the code then showed that the rating is a guess, which was written as if it were known.
An `--at-most 3` raised an installer's limit of 1 kW. A restore gave full power to an inverter that had been claimed since the backup. And a restart lost the lift's write.

| option | outcome |
| --- | --- |
| Write nothing at the lift. | Rejected. Each stop would leave every such inverter off until someone visited it. |
| Only lower it, and write the rating at the lift if it was lowered. | Rejected. A stop and its lift would still take an installer's 1 kW to 5 kW. The driver would also have to confirm a write that it had withheld. |
| Have the driver say what it found before the first write, and make that the last fail-safe. | Chosen. From then on it is an ordinary dropped output, so bounds, confirmation and the disk's list of debts need nothing new, and no format changes. |

Until the driver has spoken, every write to the limit may only lower it. So an inverter that sleeps through an override and its lift is not raised either.
The driver speaks once, before it first sends, and says so if it cannot read the limit. A later read-back would be of the gateway's own write.

**A wrong guess.** I first meant to disbelieve a value that equals the override's bound, so that a gateway with an empty disk would release what its last start had stopped. But 0 is also the commonest limit that someone has set on purpose. To stay off is the safer mistake.

**What is left.** Equipment that cannot be read back, and a client of IEEE 2030.5, is taken to be at its rating. Nothing was measured: an output that has a program pays nothing.
