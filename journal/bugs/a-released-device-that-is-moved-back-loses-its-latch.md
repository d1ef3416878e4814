# A released device that was moved back lost its latch

**How it showed.** A gateway was cut off. Its inverter was moved, released, tripped elsewhere, and moved back. When the gateway was heard again it wrote full power, under lower versions, and the next move had two writers.

**Found by** a tester (a model) who wrote none of the code, on `d05bacee`.

**Cause.** The gateway skipped the revisions in between. Its new assignment had the devices of its old permit, so it asked for no other.

**Fix.** A gateway doubts its permit if it has been away and skips three revisions or more, or if a device that an assignment dropped comes back. It then asks until it has a new one.
For 2 s no output returns to service, and its `kept` states are missing.

| other option | why not |
| --- | --- |
| Wait for as long as it takes | Any gateway that returns during an outage of the keepers would stay in fail-safe. |
| The keepers go on summoning it | The assignment would overtake the summons. |
| The assignment names the last release | That is exact. But it changes the stored forms of the ledger, the slices and the assignments. |

**What is left.** If no leader answers in those 2 s, the gateway goes by its old permit until one does.

**Test.** The story `a_released_device_that_is_moved_back_loses_its_latch`. **Cost.** A permit for each gateway that returns to such a change, or 2 s more of fail-safe with no leader.
