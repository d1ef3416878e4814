# When 10,000 meters reported on the minute, over half were dropped

**Found by** a tester (a model) who wrote none of the code, on `d9c0dde5`.

**How it showed.** Each report was a line of its own on the socket, and the gateway's thread was busy for 0.4 s. No line got an error. The inverters of the lost reports kept their old limits until their meters next reported, five minutes later.

**Cause.** The queue from the drivers to the gateway held 4,096 lines or polls, and dropped the rest unsaid. That dates from when every sensor reported five times a second. A slow Modbus meter's one changed poll could be lost in the same way.

**Fix.** The queue drops nothing (`drivers/src/waiting.rs`). While 32,768 samples wait, the socket is not read. The gateway takes only what waited when its turn began, so a client that floods it cannot keep it from renewing leases.

**Not chosen.** Keeping each sensor's newest needs no pause. But it loses the short excursion that should trip a latch or restart a timer, and its memory grows with the names that a client invents.

**Cost.** A client's write can block while its gateway is behind. The queue is now bounded by samples, where 4,096 lines of 4 MiB were allowed before.

**Tests.** `a_gateway_that_is_busy_loses_no_report_and_holds_their_client_up`, with 100,000 meters, and the story `a_burst_of_meters_reports_is_silently_dropped`.
