# A paused gateway drops a reading that it has, and lifts the cut

**How it showed.** It was stopped for 1.1 s, while its equipment went on sending an `optional` 1.08 pu. As it woke, its feeder was written full power in 7 tries of 12. `a79917ef` does the same.

**Found by** a tester (a model) who wrote none of the code, on `4b367692`. Suggested rank: 1.

**Cause,** by reading. The control thread runs before the socket's backlog is read, finds its sample too old, and sends "no reading" as news.

**Fix.** A reading is missing only once the gateway has [listened for it in vain](../known-to-be-alive.md). Time in which the gateway did not run does not count, and it makes no frame meanwhile.

**Test.** The story `a_paused_gateway_drops_its_reading_and_lifts_the_cut`, in `testbed/checks/bugs`, and `a_gateway_that_wakes_from_a_pause_reports_no_gap_before_it_has_listened`.

**Cost.** If a sensor did die during the pause, the first frame comes up to 1.5 s after the gateway wakes.
