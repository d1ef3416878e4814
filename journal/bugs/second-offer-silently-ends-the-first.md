# A second offer of a device ends its first outputs in silence

**How it showed.** A socket client offered `limit`, and later `reactive`. It missed a stop, with no `withdrawn` or `error`.

**Found by** a tester (a model) who wrote none of the code, on `a79917ef`. Suggested rank: 3.

**Cause,** by reading. An offer replaces the device's list of outputs.

**Fix.** Not yet fixed.

**Test.** The story `second_offer_silently_ends_the_first`, in `testbed/checks/bugs`.
