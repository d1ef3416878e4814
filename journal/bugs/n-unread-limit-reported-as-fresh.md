# A limit that could no longer be read was reported as fresh

**How it showed.** An inverter refused reads of model 123, and its limit then changed. Fifteen seconds later `limit_kw` still had the old value, and setpoints were computed from it.

**Found by** a tester.

**Cause.** The driver kept the last block that it had read, and reported from it under each poll's date. Both Modbus drivers also went on calling such an output *written*, and never sent it again.

**Fix.** `limit_kw` is left out while the block is refused. An output that refuses to be read back is shown as *unsupported*, and is sent its value every 2 s unless it is `hold`.

**Cost.** A program that requires `limit_kw` fails safe while the block is refused.

**Test.** `a_limit_that_cannot_be_read_is_not_reported` and `a_limit_that_cannot_be_read_back_is_not_shown_as_written_and_is_sent_again`. The first case now passes.

**What the first fix broke.** A tester found that one "busy" answer took `limit_kw` away, and that one failed poll wrote a value again. The last reading now stands for 0.3 s, and
a value is sent again only after 2 s of refusals: `one_poll_that_fails_writes_nothing_and_takes_no_column_away`.
