# A gateway that returned from a cut raised its inverters under a stop

**Found by** a tester (a model) who wrote none of the code.

**How it showed.** Row O4 of the list of a79917ef. It wrote full power for up to 0.3 s, after 27 of 48 cuts.

**Cause.** A host answered the gateway at once, and offered the override only every 800 ms.

**Fix.** While a host owes a gateway a piece, `Owed` goes ahead of all that it sends there. The gateway asks for the piece at once, and takes no
answer that would raise an output until it has it. Dropping the gateway's notes instead was rejected, since its neighbours would lose its readings. So
was a receipt after each lapse, which adds a round trip to every recovery.

**Test.** `a_gateway_that_returns_from_a_cut_raises_nothing_under_a_stop_that_it_has_missed`.

**Cost.** 18 bytes with each answer while a piece is owed.

**Not done.** A host that has itself yet to hear of the stop cannot warn of it. An answer that fills its datagrams can arrive without the warning, if
just that is lost.
