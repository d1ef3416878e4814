# The plant's process, with a real gateway for each bus

All figures are single runs on a shared machine of 32 cores, at a load average of 30 to 70. Trust the counts, and not the tails.

## A late plant made a storm

The first run of `benches/run --size 60 --seed 7 --seconds 12 field`, in a development build, never came under control. It had
597 gateways in one process, the plant ran 3.9 s late at p99, and device links carried 20,000 to 100,000 packets a second.
The simulator needs 4,000 to 9,000 for the same scenario, and tests with twelve controllers had shown nothing.

Every gateway shook hands with four controllers at time 0, which put the plant behind. A gateway that is late for its own timers
blames nobody for silence, but the plant does each thing at the time when it was due, so its gateways never knew that they were
late. They hedged to every host, and the plant fell further behind. Three things were changed together:

- Gateways start in turn, and not all at once.
- The plant tells each gateway how far behind it is, and the gateway counts that as its own lateness.
- A shard has 32 controllers, and not 64.

The same run then had a lag of 5.1 ms at p99, and a reaction of 106 ms at worst, against 99 in simulation. Stopping the plant's
processes for 2 s, with `kill -STOP`, brings a burst of 228,000 packets in a second, which is thirty times normal. Traffic was within
1.5 times normal 4 s later. Running each gateway at the real time, and not at the time that was due, was considered and not built:
lapses would then be dated by two clocks.

## Readings are parsed before the run

`sum-drifts` was void on 1,000 processes, with a lag of 33 ms at p99, although there was no storm and most of the machine was idle.
It plays a new file of 38,000 readings every 200 ms, and every shard parsed the whole of each on the thread that runs its gateways.
To see this on 100 controllers, each file was padded to 38,000 rows with inverters that do not exist. The lag was then 22.6 ms.
A shard now parses its files when it is built, and keeps only its own devices' rows, and the same run had a lag of 1.3 ms.
These are single runs, made side by side on a busy machine. The stalls were also part of every time that `sum-drifts` measured before.

## One large feeder is the limit

A feeder cannot be split between shards. EPRI's J1 has 3,433 buses, and in a development build it took the whole of one thread, with
about a fifth of that in waking the receivers of datagrams. So a large shard now sends from other threads.

Only some 800 of J1's buses have an inverter. The gateways of the rest get no assignment under `prices.rules`, and each goes on
asking four controllers for one every 2 s. By arithmetic that is nearly half of the 22,000 packets a second that were counted, so
`benches/control-quality` lets those buses share gateways. With all 3,433, a release build held the feeder for 40 s and then had
repeated storms of up to 250,000 packets a second. A wrong guess was that fewer gateways would cure that by itself: with 860, no
sending threads, and starts 3 ms apart, the run began in a storm. With two sending threads and starts 8 ms apart it had none: the
lag was 12.4 ms at p99, and `prices.rules` delivered 97.4% at 1.052 pu. The margin is thin, since a storm on this feeder sustains itself
for seconds once anything starts it.

## OpenDSS

Python had its own gateway, TLS, episodes, events and record. Three ways to attach it were weighed, and one was built.

| design | why not, or why |
| --- | --- |
| A `poletop gateway` process for each bus, with Python keeping the record | Thousands of processes, and links and faults would have to be written again. |
| Python as a bare power flow, given each inverter's output | The least code, but what crosses the socket would not be the gateways' writes. |
| **Python as equipment on the drivers' socket, inside the built-in plant** | It is a true client of the documented protocol. It keeps 60 lines that repeat the model of an inverter. |

The Python package lost 1,138 lines and gained 95. Its writes carry no lease, since the plant plays the reversion timer for both
kinds of physics. On the European feeder, with field links and quick inverters, `prices.rules` delivers 81.1% and `vars-first.rules`
69.6%, both at 1.098 pu (`benches/control-quality --european MASTER.dss --rows prices vars-first --inverters quick`).

## How the runner uses it

`poletop run` starts several plants with `--steered`, each serving some substation areas, and steers them with the JSON lines of `testbed/plant/src/process/protocol.rs`.
Their gateways start up to 8 ms apart, so that the handshakes do not make the plant late. If it is late anyway they are told so, and like any overloaded node they then blame no host
for its silence. Each has a clock that agrees with no other, and that has a new origin at every start.
