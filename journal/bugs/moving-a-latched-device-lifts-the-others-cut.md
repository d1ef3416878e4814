# Moving a latched device lifted the others' cut

**How it showed.** One inverter's `optional kept` latch held every inverter at 0. When it was moved, the others had full power for 0.35 s, and a `hold` switch closed and opened again.

**Found by** a tester (a model) who wrote none of the code, on `d05bacee`.

**Cause.** A row that is on its way between two gateways is missing at both, and the rules did without it, as for a dead sensor.

**Fix.** [Nobody does without what is known to be alive](../known-to-be-alive.md), and such a row is. A gateway that withholds an optional state says so in its frame, just as a host does of a gateway that it hears and has no frame of.
An output that could depend on it keeps its value or fails safe. That also covers a row that waits for a first permit, or for a full disk. To make no frame at all would have failed the gateway's other devices safe.

**Test.** The story `moving_a_latched_device_lifts_the_others_cut`.

**Cost.** While a device is held by a gateway that is gone, what could depend on its optional `kept` state fails safe, until the device is released.
