# Why `thermal.rules` and `backstop.rules` do not settle

**Problem.** In the `thermal` and `backstop` scenarios, setpoints were still swinging by kilowatts 3 s after a rise in sun. It could have
been a fault of ours, such as answers joined with old choices.

**It is the programs.** Both give an inverter *its own last output*, plus a share of the room that is left. The room corrects the sum,
but nothing corrects how the sum is split. If a reading is taken before the last setpoint has arrived, the inverter is in two loops, on
odd and even rounds, and each hands its own value round for ever. A rise that reaches the readings over 200 ms starts the two apart.

To be sure, `benches/loops` runs both rules centrally, in 80 lines that share no code with the system or the plant. (`poletop-peers ideal`
knows only `curtail.rules`.) The table has the widest swing of one setpoint within a second, in kW, on Lakeshore of 100 controllers
(grid seed 7), with seeds 7, 8 and 9. Inverters respond at once unless stated.

    benches/loops GRID 7
    benches/run --sim --size 100 --seconds 14 thermal backstop

| | `thermal`, 3 s after the rise | after 30 s | `backstop`, 3 s after | after 30 s |
| --- | --- | --- | --- | --- |
| central, no delay | 0.65, 0.57, 0.75 | 0, 0, 0 | 0, 0, 0 | 0, 0, 0 |
| central, 10 ms | 2.83, 2.62, 3.30 | 0.97, 1.00, 1.27 | 1.33, 1.05, 1.46 | 0, 0, 0 |
| central, 50 ms | 1.70, 1.42, 3.04 | 0.83, 0.96, 3.04 | 0.06, 0.05, 2.29 | 0, 0, 2.30 |
| central, 100 ms | 3.00, 3.25, 4.63 | 3.00, 3.25, 3.95 | 1.89, 2.68, 2.28 | 1.89, 2.68, 2.28 |
| Poletop, standard links | 1.03, 0.91, 1.47 | | 3.47, 3.03, 2.77 | |
| Poletop, links with no delay or loss | 0.81, 0.66, 0.67 | | 2.32, 2.68, 1.35 | |
| Poletop, standard links, inverters that take 0.5 s | 0.17, 0.12, 0.16 | | 0.007, 0.005, 0.009 | |

- With the delay of two hops (`thermal`) or four (`backstop`), the central run swings too, and goes on doing so. Ours swings less than it
  under `thermal`, and somewhat more under `backstop`.
- Even with no delay `thermal` is still moving after 3 s, as nested ratings hand room to each other.
- Instant links do not cure ours. The plant moves only every 20 ms and sites tick on phases of their own, so we suppose that some readings
  still predate the last write; the central run shows that 10 ms is enough.
- **An inverter that takes time to respond mixes the two loops,** and the swing dies away. These scenarios set `response_s` to 1 ms, so that a
  step shows in the very next reading. No real inverter is like that.

Nothing was changed. For a reaction time use the open loop, [`thermal-readings` and `backstop-readings`](timing-steps.md). A program for
very quick inverters should start from the limit that it reads back, and move by part of the error, as `curtail.rules` does under its limit;
we did not try that on these two.

`benches/loops` has since been deleted. It is at commit `88b231a`.
