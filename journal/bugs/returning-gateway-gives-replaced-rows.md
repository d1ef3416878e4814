# A gateway that returned gave the rules the replaced rows of a schedule

**Found by** a tester (a model) who wrote none of the code.

**How it showed.** Row A2 of the list of a79917ef. After a start, or a spell with no work, other gateways' setpoints followed its old rows for up to
0.75 s.

**Cause.** The wait for the booklet held back only the gateway's own outputs, and only after a start.

**Fix.** A leaf that reads a schedule sends nothing until a host or the leader has shown that its booklet is current, or neither has spoken for 3 s. A
host names the booklet ahead of all that it sends. After a cut it drops the notes of a gateway that it knows to be behind, for 5 s at most, and an
output whose lease has ended waits as a new one does.

**Test.** `a_gateway_that_returns_gives_replaced_rows_neither_to_its_own_outputs_nor_to_others`.

**Cost.** Such a gateway's readings count a round trip later, or as much later as its booklet takes.
