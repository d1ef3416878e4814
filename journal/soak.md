# Half an hour at full load

**Question.** Does memory stay flat, and does every promise hold, through 30 minutes of Lakeshore with faults?

## Making it checkable

The run has about 430 million readings and 112 million writes. Its record came to 29 GB on disk, and the largest machine
to hand had 32 GiB. The options:

| option | why, or why not |
| --- | --- |
| `trace = false`, or sampled traces | Not tried. `stale`, `mixed_revision` and `phantom` need the traces, and they matter most. |
| Check in windows of time | Not tried. Leases, versions and cuts cross every edge, so each check would need a rule for edges. |
| **Check one machine's areas at a time** | Kept. `curtail.rules` never joins two areas, so nothing crosses an edge, and the checks are unchanged. |

`merge --only` loads one record whole and the rest in outline. A test requires that the machines' counts add up to those
of a check at once. The price: a feeder's controllers share a machine, so their links are the relay's, and only the keepers
and slices use the real network. [Real machines](real-machines.md) has the runs where feeders span machines.

## The run

The first of two, at commit 4197c68: 8 virtual machines of 8 cores and 32 GiB (AMD EPYC), 1,000 processes.

    poletop generate lakeshore --seed 7 --out grid
    python3 benches/scenarios --grid grid --seed 7 --out . soak
    # on each machine I:
    poletop run soak.toml --machine I --of ADDRESSES --start TIME --authority authority.key \
        --work /dev/shm/soak --disks disks --record recordI
    # copy the others' records to it, without readings/, writes.csv and traces/, and then:
    poletop merge record? --only recordI --report soak.json

In 1,813 s there were 180 storms: 2,700 kills, 1,352 pauses and 1,348 cuts, 660 of them with the device links. All 97
requests (7 deploys, 90 facts) were saved, the slowest after 3.3 s. No controller died unasked. The plant's lag was 1.5 ms
at p99. Each machine's check took 56 to 85 s and 5.8 to 7.8 GB.

| reaction, ms | episodes | p50 | p99 | max | unanswered |
| --- | --- | --- | --- | --- | --- |
| healthy | 111,507 | 48 | 57 | 124 | 0 |
| fault-hit | 6,172 | 283 | 587 | never | 6 |
| largest feeder, healthy | 45 | 54 | 60 | 60 | 0 |

No answered episode took over 1 s. The 6 unanswered came in two storms that each happened to take all three hosts of a
site: p331, p336 and p341 at second 745, and s35a, s35b and p572 at second 1,205. Those were also the only fail-safes:
567 inverters, and 1,465 inverter-seconds of 69 million.

| check, summed over the machines | checked | broken |
| --- | --- | --- |
| convergence | 38,000 | 0 |
| stale | 112,155,595 | 0 |
| mixed revision | 112,155,028 | 0 |
| phantom | 56,497,703 | 0 |
| order, and duplicate | 112,155,082 | 0 |
| lost save | 97 | 0 |

**Left unchecked:** 339 million cases. Nearly all are `phantom`'s, which runs the reference on an even sample of cuts: it
took about one writing or renewal in seven. Convergence was checked only in the closing freeze, the one lull.

## Memory

| resident MB at second | 60 | 302 | 604 | 907 | 1,209 | 1,511 | 1,753 |
| --- | --- | --- | --- | --- | --- | --- | --- |
| median of all | 11.2 | 11.2 | 11.2 | 11.2 | 11.2 | 11.3 | 11.3 |
| median of the 69 that were never killed | 11.16 | 11.28 | 11.31 | 11.34 | 11.34 | 11.35 | 11.37 |
| largest of those | 13.5 | 13.6 | 13.6 | 13.6 | 13.6 | 13.7 | 13.7 |
| largest keeper | 193 | 221 | 239 | 244 | 246 | 244 | 244 |

A storm kills so many that the median of all could hide a leak, hence the second row. It rose by 0.06 MB in the last 20
minutes. Half an hour cannot tell that from a slow leak.

**Keepers were not flat at first.** They went from 97 MB to about 190 with the first saves, and if left alive crept to 234 to
246 over a quarter of an hour. There it stayed: s1a had 242 or 243 for its last 14 samples before it was killed. Since
this run, keepers give a compile's memory back. Under two saves a second on [real machines](real-machines.md) the peak
fell from 290 MB to 133.

## The second run

The same machines and commands with seed 901, at `33df6ca`: after the changes to roots, pace and keepers, and **before stand-ins** and the substations' reserve.
It had 2,700 kills, 1,356 pauses and 1,344 cuts. All 97 requests were saved, and the plant's lag was 1.6 ms at p99.

| reaction, ms | episodes | p50 | p99 | max | unanswered |
| --- | --- | --- | --- | --- | --- |
| healthy | 112,248 | 2 | 56 | 123 | 0 |
| fault-hit | 5,548 | 87 | 454 | never | 1 |

No promise was broken in 85.5 million writes, 57.5 million cuts and 38,000 cases of convergence. The unanswered episode came when s40a, s40b and two poles of their
area failed together. There were 649 inverter-seconds of fail-safe.

| resident MB at second | 60 | 302 | 604 | 907 | 1,209 | 1,511 | 1,753 |
| --- | --- | --- | --- | --- | --- | --- | --- |
| median of the 62 that were never killed | 11.77 | 12.11 | 12.14 | 12.17 | 12.17 | 12.18 | 12.19 |
| largest of those | 17.4 | 19.6 | 19.7 | 20.0 | 20.0 | 20.0 | 20.3 |

The largest keeper stayed at 43 to 47 MB, but for one sample of 58.

## The third run

The same again with seed 971, at `ab3ee58`, which has stand-ins and the reserve. It had 2,700 kills, 1,353 pauses and 1,347 cuts. All 97 requests were saved, the slowest in 3.5 s, and the plant's lag was 1.5 ms at p99.

| reaction, ms | episodes | p50 | p99 | max | unanswered |
| --- | --- | --- | --- | --- | --- |
| healthy | 112,316 | 2 | 55 | 115 | 0 |
| fault-hit | 5,515 | 84 | 447 | 621 | 0 |

No promise was broken in 85.3 million writes, 59.0 million cuts and 38,000 cases of convergence, and **no inverter was ever in fail-safe.**

| resident MB at second | 60 | 302 | 604 | 907 | 1,209 | 1,511 | 1,753 |
| --- | --- | --- | --- | --- | --- | --- | --- |
| median of the 76 that were never killed | 11.56 | 11.74 | 11.79 | 11.81 | 11.84 | 11.86 | 11.87 |
| largest of those | 15.4 | 16.7 | 16.8 | 17.0 | 17.3 | 17.3 | 17.3 |

The largest keeper stayed at 42 to 46 MB, but for one sample of 118.
