# ARM boards, under QEMU

`scripts/build-arm` uses Debian's Rust compiler, standard library and cross GCC, unpacked and not installed. Fetching and
unpacking took 43 s. Both boards compiled at the first try, with no warning, in 5.6 minutes on 8 jobs of a busy machine.
These builds had `CARGO_PROFILE_RELEASE_LTO=off`. With LTO, and the fetching, it later took 11 minutes. No real board has been tried.

## A clean build proved nothing

On armv7 no controller could make or take a connection: "cannot dial: CIDs exhausted". We had cut QUIC's connection ids to
4 bytes, and quinn counts the ids that are left as 2^32 in a `usize`, which there is 0. Each end chooses its own ids, so
32-bit boards now use 5 bytes and the rest keep 4. Three bytes everywhere would also work, but stateless reset tokens are
derived from the id, and there would be few enough to collect.

I had expected trouble from hashes that depend on the word size, and found none. `poletop explain --format json` prints the
same bytes on all three machines for all six cases. A frame's shape is such a hash, but never leaves its process.

## Mixed runs

Each case ran for 8 s on standard links with one set of readings. Of its 18 controllers a third were armv7, a third aarch64
and a third x86-64, with keepers of each kind:

    poletop run CASE.toml --record out \
      --command-for s1a,s2b,p1,p4,p7,p10=target/arm/armv7/emulated \
      --command-for s1b,s3a,p2,p5,p8,p11=target/arm/aarch64/emulated

The machine was shared, at a load of 100 to 140 on 32 cores. Each was run once after the fix.

| Case, readings | `final.csv` against the reference | Promises | First deploy saved after |
| --- | --- | --- | --- |
| curtail, over | The same, 113 rows | **4 of 113 broke convergence** | 14.3 s |
| backstop, noon | The same, 113 | Kept | 4.2 s |
| islands, back-fed | The same, 113 | Kept | 3.9 s |
| probe, fresh | The same, 339 | Kept | 4.6 s |
| thermal, noon | The same, 113 | Kept | 2.2 s |
| voltvar, spread | The same, 113 | Kept | 2.3 s |

The first run was void: the plant, which is not emulated, ran 145 ms late at p99. Its start overran the 20 s limit, sites
were still changing hands after second 0, and some leases lapsed. Nothing was stale, phantom or out of order. It looked like
a want of CPU: see below.

`storm.toml`, with two controllers of each ARM kind as `docs/operations.md` shows, kept every promise while emulated
controllers were killed, paused and cut off. Its times are void too (plant lag 21 ms), and emulated times mean little anyway.

## Was it starvation?

That run's record was not kept, so we set out to make the failure again, with x86 alone as the control. `checks/arm OUT LEVEL...`
plays the same case three times for each mix and level. A level is how many busy loops share one core with the whole run. Two
sets were each fixed before they were run: free, 0 and 30; and, since 30 let no emulated run start, 6, 12 and 18, with 150 and
300 for x86 alone. These are all the runs, at `b838533`. A figure is how many of 113 checks broke convergence.

| level | x86 | aarch64 | armv7 | both | seconds to start, x86; emulated |
| --- | --- | --- | --- | --- | --- |
| free | 0, 0, 0 | 0, 0, 0 | 0, 0, 0 | 0, 0, 0 | 1.0-1.4; 2.8-3.5 |
| 0 | 0, 0, 0 | 0, 0, 0 | 0, 0, 0 | 0, 0, 0 | 1.1; 7.7-11.3 |
| 6 | 0, 0, 0 | 0, 0, 0 | 0, 0, 0 | 0, 0, 0 | 1.2-1.7; 15 to over 20 |
| 12 | 0, 0, 0 | **84, 84**, 0 | late, **84**, 0 | 0, **82, 82** | 1.7-2.0; over 20 |
| 18 | 0, 0, 0 | late, late, late | none, late, none | none, none, late | 1.7-1.8; over 20 |
| 30 | 0, 0, 0 | none, none, none | none, none, none | none, none, none | 2.2-3.2 |
| 150 | 0, 0, 0 | | | | 7.3-7.8 |
| 300 | **29, 102, 68** | | | | 15-18 |

*Late*: the start left no time for any convergence check. *None*: the first deploy was not saved in time, and there was no run.

- The emulated runs that failed were still starting. Second 0 was forced at 20 s, their first deploy was saved at 17 to 22 s, and
  some devices had their first computed setpoint after the check's deadline. Each computed value was the expected one.
- x86 alone fails once it is starved enough, and in just the way of the first run: a plant some 400 ms late, sites changing
  hands after second 0, and 109 to 422 lapsed leases.
- In the 65 runs that have a record, no other check failed. Every checked setpoint was the reference's on its cut.

So the failure needs starvation and does not need ARM. That it was the cause of that one run remains an inference. Promise 1
assumes a controller that gets its CPU; one that does not goes to the fail-safe.

At `464e1cf`, with both boards built again, the twelve `free` runs were repeated and `storm.toml` was run once as
`docs/operations.md` shows. No promise was broken, and each `final.csv` of the twelve was the reference's.
