# A host that had lost its parent seconded one that was cut off

Found by the fault search, in a draw of seed 51300408, once the fixes for row V3 of the list of a79917ef had moved its timing. For 32 ms a setpoint lacked four living gateways.

**Cause.** A site is given up on the word of two hosts, and any answer that reached less counted as such a word. One host was cut off, and had long lacked those gateways.
Another lost its parent for a moment and answered without it. That was taken for the second word, though it says nothing of any site beyond that parent.

**Fix.** Hosts without a parent are counted apart, and confirm only each other (`protocol/src/edge/child/answer.rs`).

**Test.** `hosts_that_have_lost_their_parent_do_not_second_one_that_is_cut_off`.

**Cost.** The output may fail safe in place of taking the short value.
