# An adapter's echo was taken for the device's answer

**Found by** a tester (a model) who wrote none of the code.

**How it showed.** Row O1 of the list of a79917ef. On an RS-485 adapter that hears its own requests, a device that refused the stop was said to have
it. The same cause hid registers 0x300 to 0x3ff from every read, which is part of row I4.

**Cause.** A request of function 5 or 6 is byte for byte its own answer, and a read at those addresses has the length and checksum of one.

**Fix.** The port passes over a copy of any other request, and so learns whether the line echoes. If it does, the first copy of a function 5 or 6 is
passed over too. The line remembers that when the port is opened again.

**Test.** `an_adapters_echo_is_no_answer`.

**Cost.** None.

**Not done.** A line on which nothing is ever read could not learn this, until [a later fix](an-echo-stands-in-for-a-dead-write-only-device.md). Its outputs cannot be read back, so they never confirm an override. Timing was
rejected as a sign, since USB adapters gather bytes.
