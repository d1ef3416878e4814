# B9: a gateway could falsify any customer's history

**How it showed.** A page from a gateway of feeder f4 that named an inverter of f1 was added to that customer's energy.

**Found by** a review.

**Cause.** The historian stored whatever devices a page named. It also took the calendar for a whole minute from the first page that had one.

**Fix.** A gateway is believed only about the devices that the grid model puts behind it, and about its own calendar. So that a move or a removal loses
no minute that has yet to be fetched, the historian keeps on disk which gateway had each device, and believes the old one about earlier minutes.

**Cost.** Equipment that is not in the grid model is no longer recorded. There is one more small file, `devices.json`.

**Test.** `a_gateway_cannot_write_the_history_of_a_device_that_is_not_its_own`, which is the first case, and `a_device_that_was_moved_while_the_historian_was_down_keeps_its_earlier_minutes`.
