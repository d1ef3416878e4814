# SCADA served 1 kW as valid for a feeder that made 502 kW

**How it showed.** A healthy gateway had 500 inverters, whose `power` was optional. With the historian running, a master read the feeder's total without them, as valid, in a tenth of its scans.

**Found by** a tester.

**Cause.** The gateway dropped its host's questions while it rested after [a reply to the historian](n-watched-gateway-has-no-history.md). The keeper then took its optional readings to be missing,
though the host was being sent them all the while.

**Fix.** A host says which of the gateways that did not answer have sent it anything else in the last 2 s. An optional reading counts as missing only if its gateway has said so, or was asked and
is not heard at all. Otherwise each row that could rest on it is in doubt, and SCADA serves it as invalid.

**Cost.** The reply to a survey has one more field. Rows are in doubt for up to 2 s after the death of a gateway with optional readings.

**Test.** `optional_readings_are_in_doubt_while_their_gateway_lives_and_answers_no_question`.
