# The keepers at a million

**Problem.** After [planning by area](planning-by-area.md), a first deploy of a million inverters reached the depots 36 s after it was saved, and a new program cost a leader. Nobody had killed a real leader at that size.

## Three causes, and two wrong guesses

**The stall was not QUIC's idle timeout,** as we had guessed from its length. A profile at ten times Lakeshore showed the leader's control thread busy for 20 s in `Stock::advance`. For each batch and each request it went through all that it had lately sent, and it
sent every batch in one turn. The last tenth of the depots then took 20 s more. We take that to be their wait for a slice that is "coming", which is up to 30 s on what looks like a slow link. Old entries now expire once a round, and a turn sends a megabyte.
That change alone took the time from saving to the depots from 36 s to 6 or 7.

**A new program still cost a leader,** so that was not its cause, as we had guessed too. The leader gave depots 1.5 s to confirm a push, and then called the hosts itself. With a whole grid under way it opened tens of thousands of slices, and searched its list of contacts for each address.
Delivery before activation replaced that rule with one that goes by the depots' silence, and contacts are now found by id. The two were not measured apart. The inspector had the same fallback, and now calls at most 2,500 controllers itself.

**A historian cost a leader.** The thread that runs Raft passed a thousand errands to the control thread through a queue of 64, and waited for a lock that is held while a plan is packed. It stood still for up to 2.5 s. Errands now go by a queue of their own.
The queue and the lock each have a test, in the daemon's `keeper.rs` and the service's `process.rs`.

## The curves

Single runs on an idle machine with 32 cores, four for each keeper. Times are in seconds. Where there are two, the first is until it is saved, and the second until it is at the depots. Bold misses its target.
[The baseline](baseline-of-the-keepers.md) says how the benchmark flatters. Every site in it is well.

    python3 benches/keepers 26 10 3 1 --seed 4327

| | target | 38,000 | 114,000 | 380,000 | 988,000 | roofline at 988,000 |
| --- | --- | --- | --- | --- | --- | --- |
| the first deploy | 30 | 2.2; 2.8 | 3.8; 4.8 | 9.5; 12 | 25; **31.5**, and once 23; 29.6 | 9 to compile, 2 to log, 2 to send |
| a new program | 15 | 3.4; 5.5 | 6.9; 9.2 | 12; 14 | **21; 26** | 35 CPU-seconds on four cores are 9, and 2 to send |
| a fact | 0.2; 1 | 0.03 | 0.03 | 0.03; **2.0** | 0.05 | One feeder and two rounds of the log, 0.01 |
| one more inverter | 0.2; 1 | 0.04 | 0.06 | 0.08 | 0.08 | The same |
| a switching | 0.2; 1 | | | | 0.04, on seed 4326 | The same |
| facts a second | 200 | **164** | **155** | **141** | **123** | Eight clients at 0.02 each, 400 |
| the first permits | 10 | | 1.0 | 2.3 | 5.3 | 1.6 of the control thread |
| permits after a blackout | 10 | | 0.8 | 2.9 | **10.3** | And 3 for 3,100 handshakes, at their budget |
| `status`; the first | 1 | 0.03; 0.14 | 0.06; 0.33 | 0.19; **1.1** | 0.47; **4.0** | 2 MB of questions, 0.15 at 100 Mbit/s |
| the console's grid; the first | 1 | 0.02; 0.10 | 0.04; 0.26 | 0.14; 0.80 | 0.56; **3.1** | And 1.5 MB of sums, 0.3 |
| a SCADA point after a fact; the first | | 0.02; 0.04 | 0.02; 0.07 | 0.07; 0.30 | 0.21; 1.0 | One feeder, 0.02. The rest is listing the sites again |
| changes of leader | 0 | 0 | 0 | 0 | 0 | |
| a keeper's memory, GB | 8 | | 1.6 | 4.2 | 7.7 | |

An envelope for every inverter took 9.5 and 11.7 s at a million, and a stop amid other saves was at the depots in 0.55. The run ended before a day's envelopes did. The fact that took 2 s is [traced below](#traced-later).
Before the sums, `status` took 6.3 s at a million, and the console's grid 9.2 s at 380,000. **The historian misses by far:** at a million, on six busy cores, it had stored no minute after 90 s.

## Where a new program's time goes

Nothing here has been tuned. This is the leader's profile, on six shared cores:

| | s | what might be done |
| --- | --- | --- |
| `--yes` waits for a preview that cannot finish | 5 | Leave out the setpoints on a large grid. The preview also runs on after the command has left it, and prepares the reference on the whole grid twice. |
| Indexing rows and gathering pieces, on one core | 1.5 | Keep the index across programs. |
| Batches | 7 | A fifth is `Placer::best`, which may cost one placement many times. |
| Ordering hosts, mostly on one core | 2 | `ranks.rs` weighs every board of the area for each rank, though a usual host with no drawback always wins. |
| Sealing | 2.5 | |

A later profile of the planner alone, at 380,000 inverters on four very busy cores, agrees. **None of these steps has been built.** It was one run of
`cargo run --release --example compile_time -- benches/keepers/program.rules 24000`, without LTO, and includes the small changes. That now also times a new program, and prints a digest that no tuning may change.

| | share | what might be done |
| --- | --- | --- |
| `Placer::best`, with `route` and `arrange` | 28% of the work on all cores | Remember the cost of each set of choices, and of each placement. |
| `Duty::bytes_per_s`, for `ranks.rs` and `seats/` | 21% of the work on one core | Work it out once for each rank, and stop at the first board with no drawback. |
| Deflating slices | 6% of the work on all cores | |

By reading, a first deploy also sends its whole grid for a preview that is always empty.

## Under faults

A client saves facts throughout. In each run every one of those was in the history afterwards, no permit's number fell, and no device had two writers.

| the leader is killed | 114,000, on six busy cores | 988,000 |
| --- | --- | --- |
| amid a blackout: permits for all, from the next leader | 0.8 | 7.0 and 6.6 |
| amid a deploy with a new rating for every inverter | 13; 14 | 67; 80 |
| after moving 2,200 devices: all have let go | 5.1 | 13 |

At a million, both blackouts and the deploy saw one more change of leader than the kill. The deploy was run before the last two fixes above, but the second blackout after them, and that is not traced.

## Traced later

**Only one keeper had its reserved buffer.** Once the log said who leads, and when the control thread is late, a run at 380,000 on starved cores lost its leader twice, each time as the depots began to call, and before any kill.
We had suspected the new leader's publication, and then the disk. But no thread was late, and the keeper's was idle. The first reserved socket stopped sharing its port, so the other three could not bind, which was logged only for debugging.
Its test had one peer, and now has four. In the one run since, on quieter cores, no leader stepped down. Nor did one in a run there without the fix.

**A second cause.** In the run with the fix, two keepers won elections 54 ms apart after the kill, and the first gave way 0.6 s later. Every fact was kept. Our guess is that `hasten_election` has the favourite stand though another has just won,
and that voters who have yet to hear the winner let it. That has since been [tested and fixed](bugs/two-keepers-won-elections-in-quick-succession.md).

**The slow fact was the benchmark's.** A change begins once two hosts have confirmed it, or at its deadline, which was then 2 s and is now 1.5. The benchmark had no poles, and 4 of Lakeshore's 521 sites with gateways have only one depot as a host.
A fact on each of those took 1.54 to 1.56 s, and with a pole that confirms, 0.05 to 0.09. We did not check that the fact in the table was on such a site.

The historian has [its own entry](history-at-a-million.md).

**Where permits and a first look go,** which was not acted on. In a blackout at 380,000, about 8 of 14 s passed before the leader began on the permits, while the keepers wrote their whole ledgers. Its own thread then took 2.6 CPU-seconds.
Two fifths of that seem to be look-ups in the directory and the roster, which an index by the top bits of an id would shorten.

## At ten million, on paper

[Planning](planning-by-area.md#ten-million-on-paper) and [permits](permits-by-area.md#at-ten-million-on-paper) have their own tables. In the order that they would fail:

| what | at about | |
| --- | --- | --- |
| The historian | Under a million | It keeps the whole grid, on one core. It would go by area. |
| A keeper's 8 GB | 1.05 million | The old plan, the new one and a preview are held at once. |
| A deploy in one request of 64 MiB | 1.3 million | |
| A look within its 2.5 s | 4 million | The keeper's record for each controller would give way to one for each area. |
| The control thread | 10 million | 31,000 depots take 31 s to shake hands, and poll 15,000 times a second among five keepers. They would need a tier of regions. |

None of those is the log, which would carry some hundred changes a second. **An area needs a log of its own only if it must save changes or give permits while it is cut off,** or once the ledger no longer fits one board: three models of ten million are 1.5 GB,
and a follower holds several copies while it is sent them.
