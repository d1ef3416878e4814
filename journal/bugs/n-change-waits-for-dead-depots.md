# A change took 9 s to pass an area's dead depots

**How it showed.** `a_site_that_lacks_a_change_and_then_dies_holds_up_no_other` failed. Both depots of an area died before they had passed a fact on, and its poles had it 8 to 10 s after the save, where 5 are promised.

**Cause.** A pole turns to the keepers only when its depots have been silent for 7 s, or when a neighbour shows that it is behind. Here no pole had the change, so none could show it.

**Options.** Poles could give their depots up sooner. They would have to ping them every second, for ever, to gain nothing on most days. Instead the leader asks the depots, twice a second, whether they have what it pushed.
If none has said so after 1.5 s, it offers the slice to the hosts. That costs the leader nothing between changes, and it calls poles only in an area that has lost its depots.
[Activation](../activation.md) has since taken that over.

## Two lasting fail-safes that were the plant's

Seeds 31200062 and 31201941 each left inverters in fail-safe for good, and were suspected of being a change that never completes. Neither was.

- In the first, the keepers restarted amid three deploys, and saved the last two in the other order. A later program then ran on the grid model that had been asked for second. The plant had wired that program's meters only as the last
  model said, so a required voltage reached no gateway. It now wires them as every model does.
- In the second, a gateway with an old disk wrote a `hold` output an earlier program's fail-safe, and the rules later gave the same value. The plant took the fail-safe for a command that was in force, and did not record the new one. The device had the right value all along.
