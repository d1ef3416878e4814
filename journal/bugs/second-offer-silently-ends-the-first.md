# A second offer of a device ends its first outputs in silence

**How it showed.** A socket client offered `limit`, and later `reactive`. It missed a stop, with no `withdrawn` or `error`.

**Found by** a tester (a model) who wrote none of the code, on `a79917ef`. Suggested rank: 3.

**Cause,** by reading. An offer replaces the device's list of outputs.

**Fix.** An offer adds to the same client's earlier ones.

**Test.** `a_second_offer_adds_to_the_first`, and the story `second_offer_silently_ends_the_first`, in `testbed/checks/bugs`.
