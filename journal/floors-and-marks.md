# Floors and marks

**The problem.** No value may change on an older reading. [Routes](no-older-cut.md) proved that with fixed lists, which overflowed under a grid-wide total. On cellular links that cost 0.97% of the time in fail-safe
with 300 controllers, 3.0% with a blackout, and 6.2% with 1,000. [The design](a-proof-of-order.md) chose hosts that never go back. This is what was built of it, in `protocol/src/order`.

Every figure is simulated, and is one run unless it says otherwise.

## Where it left the design

- **The way down needs no order of its own.** That was the design's largest risk, and it went away. Each lane of an answer is from one host's table, and the lanes have different readings.
  So an answer carries one proof for each lane, the parts below copy them, and only the gateway keeps floors for answers. No mark describes a choice, and `stands_for` is gone.
  A part that has lost its parent gives its own proof for the lanes above, and only dates or stamps order that against the parent's.
- **A host may go back, and says so.** One that refused every unproved frame would stall its branch, and so end the leases of values that need no proof. So a table takes any frame, and its proof says `is_behind` while one does not meet its floor.
  Its place still bounds what it has used from above, so the same route goes on afterwards. Which frame is held is again a matter of time and never of safety. `edge/unproved.rs` says how long an unproved one waits.
- **There is no `settled`.** By way of twins it is unsound when a new slice adds a host that we have not heard of. By way of children, a missing gateway's floor would rise for ever, and one on a slow link could never come back.
  Neither was built: both are arguments. Stamps do the rest of its work. A missing child keeps its bars, each with its name and age, for a lease.
- **There is no message for a doubt, and no fetch.** A twin that sees from a mark that another lacks its frame mirrors that frame.
- **A mark has two forms.** While one host is at work its twins have its table, so 12 bytes with a digest of the floors ride on each batch. In company it lists them. Of the short ones, 97% matched in a calm flat tree whose hosts kept failing.
- **Several marks of a twin wait to be met,** since the latest alone can be replaced before it ever is.
- **Floors rise only when the table is used.** A frame that is soon replaced then binds nobody.

A proof's greatest stamp covers all that its name stands for, and not only its cut. Otherwise a frame that lacked the gateway with the latest stamp could hide that gateway's return with an older reading.

## The check

`order/model.rs` drives the product's own types. Three twins with two gateways take any frame, or none, hear any delayed mark, and restart once, in every order of five steps. Six steps took over 100 s, and were not finished.
Four planted flaws are each caught within four steps: sums order cuts, a missing child has no floor, a new start speaks for the last, and no host is behind. A random tree of two levels covers longer stories.

## Each change by itself

A host fails at each level of a tree of five, under a cap, in six draws. *Refused* counts answers that a gateway could not prove.

| | values changed, in a draw | refused | hosts went behind | busiest board, kB/s |
| --- | --- | --- | --- | --- |
| an unproved frame does not wait | 3,847 | 17,332 | 1,968 | 181 |
| it waits, and floors rise at once | 4,453 | 964 | 83 | 153 |
| floors rise only when used | 4,296 | 728 | 59 | 144 |
| and a host keeps to a child's twin that is still sending | 4,997 | 177 | 17 | 140 |
| **and so does every node, for answers** | **5,104** | 252 | 14 | 141 |

The last two deleted the guess at whether a frame would be slow to prove. But waiting ages leases. On harsh links, in three draws of a still minute, these answers were replaced at over 1.7 s:

| | |
| --- | --- |
| as above | 76 |
| a frame of 1.1 s gives way to any that is 100 ms younger, and an upward one waits only while the leases can bear it | 78 |
| **and an answer too** | **6 to 24, in three variants** |
| nothing waits | 30 |

A younger answer with the same rows now does not wait at all. That was not measured by itself. With no wait for any answer, and no keeping to a host, those on links that hold packets back fell from 1,105 to 536.

## The total on cellular links

| `capped-day` | before | after |
| --- | --- | --- |
| 100 controllers: a gateway, B/s; busiest board, kB/s | 5,733; 1,592 | 4,263; 802 |
| time in fail-safe | 0 | 0 |
| 300, with a blackout: fail-safe | 3.0% | 0.016%, and 0.0001% on a new seed |
| a gateway, B/s; busiest board, kB/s | 8,736; 2,465 | 6,421; 1,315 |
| 1,000: fail-safe | 6.2% | **0.11%** |
| a gateway, B/s; busiest board, kB/s | 8,622; 2,540 | 7,816; 1,470 |

*Before* is 1dd232bf. **The two columns are not like for like:** the runs of 300 were cut to 12 s, with no closing freeze, and that of 1,000 to 6 s. All are of builds from before the last changes to how long a frame waits.
The new seed had traces, and none of its 228,468 changes went back. The target is 0.1% on three new seeds of each size, and **that has not been shown.** At 1,000, p99 was 1.19 s, and the cause of the 0.11% was not traced.
`calm`, `field-faults` and `ordinary-day` were not measured, before or after.

Sites that lose their parent were thought to be a cause. At 300 they were a symptom: a site did without its parent only when the answer was already 1.5 to 1.8 s old. A weak gateway that goes dark is waited for until the root's readings are 1.55 s old.
So the reserve on slow hops is as it was.

## What failed

- **Asking every host again on a doubt,** before asking for readings. An urgent note goes to the first host that echoes, so it kept standbys at work. With packets held back, a pole was away for 1.95 s at the mean of six draws, against 1.47.
  A gateway now asks for readings a tick later in a deep scope, and not at all where the next beat brings them as soon. Elsewhere **that request still reaches the whole scope.**
- **Keeping to a host even for a move.** In a calm scope nobody sends it again before the next beat, and one took 1.03 s. A move from the host at work now always counts.
- **Going behind as soon as a frame was late.** Under a total the root's frames nearly always are.
- **Letting a twin that could join no answer wait like any other.** One failover took 1.20 s, and takes 0.76 now.
- **A beat that allows for the way up and down.** It gained nothing on links that hold packets back, since the round trips that it goes by leave those packets out.

## Open

[Racing twins](racing-twins.md) has since found why twins could not join answers, and cured most of that.

- **A twin often cannot join its parent's answer,** when that names another twin's choice. Frames that came to one host alone are not mirrored, and a parent now keeps to one twin for longer. In the tree of five levels one draw of 23 had a lapse for that.
  Mirroring each reply to a call with the choice that uses it took refusals from 35 to 21 in three draws, and unjoined answers from 2,514 to 2,355. That is too little evidence, and it would change the packets of every failover.
- Where no child's rows have changed for 2 s, an upward frame need not wait either. With no keeping to a host for equal rows, that halved the old answers on links that hold packets back, in two draws.
- `only_a_long_burst_of_loss_ends_a_lease_on_harsh_links` is still a known issue. One draw of 45 had such a fail-safe before the changes of the second table, and the 120 have not been played since.
- A listed mark has about 7.5 bytes for each child. Routes seldom change, so about half could go.
- `explain` does not count marks. With 12 bytes in each batch and 16 in each frame between sites, its busiest board rose by a tenth. One draw with `local` gateways still had 1.64 times that, so its known issue would have stayed.
- Seed 1021026, a deep tree on links that hold packets back, had a brief fail-safe in about half of a dozen draws of several builds with marks, and in none of three before them. So waiting for proofs has probably made that worse.
