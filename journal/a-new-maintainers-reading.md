# A second reading, as a new maintainer

We followed one reading from the equipment to the setpoint, and one rule from its source to a slice. [ARCHITECTURE.md](../ARCHITECTURE.md) now gives both
paths step by step. We fixed what stopped us on the way, and looked for what the new core had made dead.

Nothing was meant to change behaviour. Before and after each batch of changes to code we ran `poletop sim examples/scenarios/NAME.toml --seed 7 --record DIR` on `storm`, `operator`,
`capacitor`, `switching` and `mesh-radio`. The records were the same, byte for byte. The simulator does not run the drivers, so for those we relied on their own tests and the SunSpec tests.

## Is the core simpler?

**Failover is much smaller. The core as a whole is the same size, and all that runs in the field is 30% larger.** These are lines without tests, and in brackets without comments and blank lines too.

| | at `88b231a` | at `084e515` |
| --- | --- | --- |
| Failover, and when to send | 2,695 (2,089) | 1,149 (851) |
| The core, which includes that | 7,508 (5,854) | 7,685 (5,782) |
| `controller` | 6,687 (5,221) | 2,645 (2,049) |
| `protocol` | | 3,009 (2,163) |
| `device`, now `gateway` | 821 (633) | 2,031 (1,570) |
| `engine` | 822 (656) | 1,663 (1,352) |
| `node` without `init`, now `daemon` | 2,647 (2,118) | 3,353 (2,637) |
| `sunspec`, now `drivers` | 795 (637) | 2,604 (2,084) |
| All the edge crates | 11,772 (9,265) | 15,305 (11,855) |

The core is `controller`, `protocol` and `gateway`. It now also has states, history, boot records, bands and its own sessions. The engine gained bands and running totals,
the daemon a gateway, and the drivers register maps and a socket. The first row was the controller's `site/`, `sites.rs`, `devices/claims.rs` and
`tree/{neighbour,uplink,downlink,pacing,surprise}.rs`. It is now `protocol/src/edge/`. To count, run `count HEAD crates/edge` with:

```sh
count() {
  git ls-tree -r --name-only "$@" | grep '/src/.*\.rs$' | grep -vE 'tests|models/|init/' |
    while read -r file; do git show "$1:$file" | sed '/^mod tests {/,$d'; done |
    awk '{ all++ } NF && !/^ *\/\// { code++ } END { print all, code }'
}
```

## What stopped a reader

- **Comments that were wrong.** `Frame::oldest` was said to be the latest time at which a reading could have been taken. It is the earliest, and every lease rests on that.
  The flag `STUCK` was said to mean that every host had been tried, but two silent ones are enough. A reserve was said to take up a "watch", and there are none.
- **Comments that said why and not what,** such as "By place" and "At most". Those on the two paths are now sentences. Many remain elsewhere.
- **Tests that told the first design's story,** with holders and heartbeats. [test-changes.md](test-changes.md#renamed-and-not-changed) lists the new names.
- **`link/mod.rs`** was the only file over 400 lines. Receiving and upkeep now have files of their own, and so do a gateway's `Devices`.
- **The architecture** claimed too much. Replies are paid for from no budget, `hold` outputs have no lease, any substation controller can make a seal, and the reference shares its arithmetic on numbers.

## What was dead

Counting names found nothing, since dead items have common names like `forget`. So in a scratch copy we marked the public functions, fields and variants `#[deprecated]`, and listed
those that drew no warning.

We removed `Drivers::forget` and its command, `Ground::cells`, the inspector's `Scope::revision`, and one dependency of the fuzz targets. `Model::warnings` was worked out at every binding and read only by tests.
The benchmarks no longer set `gateways = "per-bus"`, which does nothing. That key, `devices.link`, three old keys of `node.toml` and `epoch` in JSON all stay, so that existing files and scripts work.

## Repeats

[one-of-each.md](one-of-each.md) had given reasons to keep three repeats. Each turned out to have a cheap way out.

| | now |
| --- | --- |
| `Write`, in the gateway and the drivers, and `Source` in three crates | One of each, in `plan/src/write.rs`. The type of time is a parameter. |
| A scenario's request as a change, in the runner and the simulator | One, in `scenario`, behind a feature so that its other users do not need the keeper. |
| `set_time`, in the controller and the gateway | The rule that they shared, to flush before the time moves on, is now in `Links::set_time`, where no caller can forget it. |

Two stay. `eventually` is seven lines in the tests of two crates, which have no crate in common to put it in. `as_planned` is in the inspector and the checker, and to share it the reference would have to know the plan's types.

## Found, and left

- **Slices carry `Circuit::views`, which only tests use,** since `watch` works rows out from readings. Removing it changes plans' hashes, and so the draws of every fault test. It is worth doing when those are next replaced.
- **The drivers never forget an output that a program has dropped.** That is what `Drivers::forget` was for, and nothing called it. They keep its last write until the gateway restarts.
- **Only the plant calls `Gateway::withdraw`.** So in a real gateway, an input that equipment once offered hides a state or clock of the same name until a restart. We read this, and did not run it.
- **`edge` and `running` each name two things:** a folder of crates and one end of a link in a tree; a part that is awake and the compiler's running totals.
- **`Edge::send` and `urgency_of` are the hardest code on either path.** Each condition has a reason, but a reader must keep about ten in mind at once.
