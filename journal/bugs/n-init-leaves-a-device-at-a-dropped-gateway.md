# `init` left a moved device in the file of a gateway that had lost its last row

**How it showed.** The gateway was later given another device, and its file listed both, so it went on polling one that was not its own. When the first came back at another address, a switch that cannot be read back was sent its command again.

**Found by** a tester.

**Cause.** `init` did not rewrite the file of a gateway that the new grid lacked. The next run did not find the entry in the last grid, and so took it for one that was added by hand.

**Fix.** The run that drops a gateway takes out of its file what the grid had given it.

**Cost.** If its device leaves the grid too, what was set by hand for that device is gone, as it is at a gateway that stays. An entry that an earlier build has left must be removed by hand.

**Test.** `a_gateway_that_loses_its_last_row_lists_that_device_no_more`.
