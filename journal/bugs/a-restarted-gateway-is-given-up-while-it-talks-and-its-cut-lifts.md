# A restarted gateway is given up while it talks, and its cut lifts

**How it showed.** The gateway of a bus with an `optional` 1.08 pu and a slow meter was restarted. The others had full power for up to 0.6 s. Before `285fc692` they mostly failed safe.

**Found by** a tester (a model) who wrote none of the code, on `4b367692`. Suggested rank: 2.

**Cause,** by reading. The host drops the notes that show it to be alive. It could be given up and marked as living, so that only the commands which lack its reading are held back.

**Fix.** Not yet fixed.

**Test.** The story `a_restarted_gateway_is_given_up_while_it_talks_and_its_cut_lifts`, in `testbed/checks/bugs`.
