# A moved device was read before its rows came

**Found by** a tester (a model) who wrote none of the code.

**How it showed.** After an inverter was moved, its envelope dropped out of a total for 60 ms, and other devices were given its room. One that was moved back gave rows that had been replaced.

**Cause.** The gateway took its booklet to be current on word from before it had the device.

**Fix.** A new plan waits for a booklet or a permit that names each scheduled device, for as long as it would with no word at all.

**Tests.** The stories `a_moved_devices_schedule_drops_out_of_a_total` and `a_device_that_is_moved_back_gives_its_replaced_rows`. **Cost.** None.

## It came back

The story passed in the full tests of 314f9862, and fails in 8 runs of 8 on a504754b. **It is open again,** and not traced. The changes between those that touch moves and plans are 745b4c23, 583c5539, 61a4bb78 and fc7aa425.
