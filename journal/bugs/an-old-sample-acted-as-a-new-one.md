# An old sample acted as a new one

**Found by** a tester (a model) who wrote none of the code. It is row T6 of the list of `d9c0dde5`.

**How it showed.** A home was moved to another gateway, was cut there on an over-voltage, and was moved back. The first gateway still had its normal voltage, and lifted the cut. A capacitor bank that its own protection had opened was closed again three times on one report.
The fault search had seen a moved sensor go back by 1 ms. A later tester paused a gateway with its clock for 14 s, and it then granted full power on a sample that was 20 s old, under `fresh 8 s`.

**Cause.** A sample with a long `fresh` was dated as if it had just been taken, and every guard but one went by that date.

**Fix.** [A sample has several times](../a-samples-times.md).

- A gateway forgets the samples that a device gave before it left the assignment, if it comes back.
- For 7 s after a device has come, its slow sample is dated 0.3 s back, or by when it was taken if the meter is polled. The last gateway may have had a later one. A quick sensor's is always dated by when it was taken, whatever its `fresh`.
- A `hold` command tells its driver when its samples were taken, with each renewal. A device that differs is put right only on samples from after that.
- A gateway that finds that its clock has lost time ages its slow samples by as much.

**Cost.** A gateway cannot tell a sensor that has moved from one that no rule reads for a while. So a device with no outputs, which one change drops and another brings back, is missing until it reports, unless it did so meanwhile.
Two gateways that are given *different* reports of a meter that is slower than 1.5 s can still go back by a period on a move. Each driver says that its sample is the newest, and nothing shows otherwise.

**Tests.** The model `no_move_or_restart_takes_an_output_back_to_an_older_report`, `a_held_sample_of_a_sensor_that_changes_gateway_takes_no_output_back`, and the stories `a_home_that_moves_back_gets_its_old_reading_again`,
`one_report_recloses_a_switch_again_and_again` and `a_paused_gateway_raises_a_limit_on_a_reading_older_than_its_fresh`.
