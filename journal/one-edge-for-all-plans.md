# One edge for all plans

**The problem.** A plan's name was a hash of all of it, and named every edge. So each change ran two trees side by side. And a gateway that could send but not receive was alive and lacked the new plan,
which failed its whole scope safe: 29,231 inverter-seconds in a minute, on a grid of 600 under a total.

## The rules

1. **An edge belongs to a tree,** which is named by its shape: sites, gateways, timing and program. A change that keeps the shape keeps each table, edge, band and floor.
2. **A node's shares are named by their content:** the steps that its fields depend on, its inputs, and the names of all below. A frame counts under every plan that expects that name.
3. **While several plans are in use, one frame has the others inside it.** All are made from one table. Going up, plans with one name share one frame.
4. **A gateway that may lack a plan adds its bare readings,** and a host runs its new circuit for it.
5. **If neither counts, a new plan may renew or tighten the old one's value,** and loosens nothing.
