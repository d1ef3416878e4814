# ARM boards, under QEMU

`scripts/build-arm` uses Debian's Rust compiler, standard library and cross GCC, unpacked and not installed. Fetching and
unpacking took 43 s. Both boards compiled at the first try, with no warning, in 5.6 minutes on 8 jobs of a busy machine.
These builds had `CARGO_PROFILE_RELEASE_LTO=off`; one with LTO has not been tried, nor has a real board.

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
were still changing hands after second 0, and some leases lapsed. Nothing was stale, phantom or out of order. It looks like
a want of CPU, but that was not proved.

`storm.toml`, with two controllers of each ARM kind as `docs/operations.md` shows, kept every promise while emulated
controllers were killed, paused and cut off. Its times are void too (plant lag 21 ms), and emulated times mean little anyway.
