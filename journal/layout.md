# Folders that show the layers

**The problem.** Twenty-six crates stood side by side in `crates/`, product and test rig together. A pole ran the whole 20.4 MB `poletop`
binary, with the parser, the compiler and the simulator in it.

**The choice.** The product is in `crates/{base,compile,edge,control,cli}`, and the test rig in `testbed/`. The edge needed only exact
numbers from the language, so those became a crate of their own. `poletop-edge` is the daemon without a keeper. A test reads the
workspace's dependencies and fails if an edge crate reaches the parser, the compiler, the keeper or the test rig.

The move is commit 34297da, with no change of behaviour: `poletop sim examples/scenarios/storm.toml` gave the same 14,344 writes before and
after. `poletop-edge` was then 5.6 MB stripped. With the gateway, its drivers and Noise it is 6.7 MB, against a target of 8.

**Not tried.** One binary with Cargo features. A feature is additive across a workspace, so one careless dependency would have put the
compiler back on the poles with no error.

**What it cost.** The later rewrite of the core could not be done in small steps on main, since the device link, the failover and the
simulator's half of both had to go together. It lived on a branch for an hour, and some of its commits do not build as a whole.
