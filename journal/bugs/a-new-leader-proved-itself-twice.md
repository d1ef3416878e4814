# A new leader proved twice that it led

**How it showed.** In seed 5336 every controller restarts, on harsh links. Devices returned to service 0.45 s later than promise 1 allows.

**Cause.** They were waiting for the leader's word. It was elected 3.4 s after the restart, committed its first entry about 1.5 s later, and then spent another round trip on making sure that it still led.

**Fix.** That commit is already the proof, for any question that was asked before the entry was sent. The keeper remembers its board's last such question, and replies to it then.

**What it gained.** Eleven of that draw's twelve late outputs came back 0.55 s sooner, and in time. The twelfth is two hops further from the leader, and was still 0.77 s late.

**A wrong guess** was that the founder's repeated second round had made the election slower. The log showed no repeat.
