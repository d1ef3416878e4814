# The stop raises an inverter that refuses 0% as a failure

**Found by** a tester (a model) who wrote none of the code. It is what is left of [an earlier bug](stop-sent-an-inverter-that-refuses-zero-to-full-power.md): the first fix cured this case, and the second, 7286a44b, brought it back.

**How it showed.** A model 123 inverter answered any limit under 5% with exception 4, and the program's fail-safe was 0. The rules held it at 2 of 5 kW. Under the stop it went to 5 kW, and was shown as contradicted.

**Cause.** Only exception 3 rules a value out. So `Output::stopgap` keeps choosing the refused fail-safe, and never the 2 kW that the inverter took. Nothing renews its timer.

**Fix.** The stopgap is the best value that is not sitting out a refusal, and is no worse than what the device holds.

**Test.** The story `stop_raises_an_inverter_that_refuses_zero_as_a_failure`. With exception 3 it passes.
