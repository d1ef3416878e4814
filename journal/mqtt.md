# Readings from an MQTT broker

A tester (a model) who tried poletop as a utility would could not use the readings that a utility already has. Smart meters' head-ends and SCADA front ends mostly publish
JSON to a broker. A bridge of the user's own would date each message by its arrival, and a retained message from yesterday would then drive a setpoint.

## Where it runs

| way | | |
| --- | --- | --- |
| A driver inside each gateway | TLS for clients, a JSON mapping and an MQTT library in `poletop-edge`, which must stay under 8 MB. Each of thousands of gateways would hold the broker's credentials and a connection. | not built |
| Readings saved as facts | Each is a revision in the keepers' log. The tester had to do this. | lost |
| A command that feeds the gateways' sockets | One connection. The gateway goes on judging ages, and the simulator is untouched. The gateways must be on its machine. | chosen |

**The socket needed a new line.** A client had to *offer* a device before it could give readings, and the later offer wins. So a driver that reported a home's voltage would have taken that home
from the client that writes its limit, each time it reconnected, and could not have reported on a Modbus device at all. `observed` needs no offer and confirms no override. It also dates each
reading apart, so that one line carries many meters. With a line for each date, a replay could overflow the 4,096 polls that may wait for a gateway.

## Ages

The driver turns a timestamp into a time on the socket's clock once, when the message comes. It keeps the newest reading of each sensor, and sends those again to a gateway that has restarted.

- **A message with no timestamp is refused,** and no option changes that. Nothing in MQTT 3.1.1 tells a live message from one that a bridge has held for an hour.
- **A message from the future is refused, and remembered.** My first rule only refused it. But the broker retains it, and sends it again at the next subscription, perhaps just after its date. It would then pass for new.
  Remembering the latest such date would let one message from 2099 silence a meter for good. So the digests of a sensor's last 32 are kept.
- **`clock_error_s` makes every reading older, and none newer.** Treating a date that is slightly ahead as "now" would hide that much of a delay. The default is 0, since any more would leave no life to an input with the default `fresh`.
- A gateway gives an input that no program reads a life of 1.5 s, so a slow meter would be missing from the history until a rule used it. `every_s` lengthens that, and no setpoint can rest on it.
- A count's size gives its unit, since the ranges of seconds and milliseconds since 1970 do not overlap for any date that could be fresh. A local time that comes twice is the earlier.
- The machine's own clock is trusted as a gateway's is. One that is an hour slow would make an hour-old message new.

**My first rule for quality was wrong,** as a tester (a model) who wrote none of the code showed. A front end that loses its source sends the bad quality with no value, or with the last value's time. I took the first for another input's message and the second for a repeat, so the old value stayed in force.
Both now withdraw the reading, and only a newer time brings one back.

## What a restart forgets

The same tester had a restarted driver take back a retained reading that a later message, not retained, had withdrawn. It also took a retained one that it had refused as future-dated, once the date had passed.
The cause of both is that what makes a message unfit was only in the driver's memory.

| way | |
| --- | --- |
| Keep withdrawals and digests on a disk | It is wrong with an old or empty disk, and knows nothing of what was published while the driver was down. |
| Let the gateway refuse whatever is older than a withdrawal | It is wrong once the gateway restarts too, and does nothing for a date in the future. |
| A persistent session | A broker may drop its queue, and a new client has none. |
| Ignore messages that come with the retain flag | This cures both stories. But a bridge that reconnects sends its retained messages on as new ones, and a publisher may repeat itself. |
| **Take a value only if it was witnessed:** it has no retain flag, and cannot have been measured before the driver started | Chosen. It needs no memory. Whatever an earlier driver took is dated before this one's start, so none of it comes back. |

A withdrawal needs no witness, since it gives no value, and the gateway may still hold the reading from the earlier driver. If it is older than the driver it is dated at the start.
That also cured a false display: a retained message that was long stale counted as a lapse, the next message as a second, and the meter was listed as `TOO SLOW` for three times that age.

The price is time. A first start has no reading until each meter next reports, and a restart misses what a head-end had measured and not yet sent. Gateways keep what they had. A reboot cost as much already, since the sockets' clock begins there.

## The broker

It subscribes at QoS 0 with a clean session. A session would bring a backlog that only delays the newest reading.

`rumqttc` 0.25.1 is used with its own rustls provider turned off, so that no build gains a second cryptography library. Two things in its source shaped the code. A packet over the client's limit ends the connection,
so one large retained message would end every connection, and the limit is therefore MQTT's own 256 MB. Its `matches` slices a topic at its first byte, which panics on `é`, so topics are matched here.

**Mosquitto 2.0.11 delivered only 44,515 of 100,000 retained messages** with its default `max_queued_messages` of 1,000, though the subscription was at QoS 0. With no limit it delivered all. That matters little now that they give no readings.

## Figures

`benches/mqtt BINARY --rates 1000 20000 50000`: 100,000 meters on 400 sockets, over TLS. These are one run of a debug build (`opt-level` 1), on three cores of a Xeon whose load was about 90, which the broker and the Python script shared.

| messages a second | arrived | driver's CPU for each | age at the socket, median | p99 |
| --- | --- | --- | --- | --- |
| 1,000 | all 10,000 | 105 µs | 0.3 ms | 0.5 ms |
| 20,000 | all 200,000 | 19 µs | 3.8 ms | 23 ms |
| 50,000 | all 500,000 | 13 µs | 25 ms | 790 ms |

While it still took them, it read the grid and handed on 100,000 retained readings in 2.1 s. It took 75 MB. At a low rate each message pays for a wake-up and a write, and at a high one those are shared. I did not find out which of the three processes made the last p99.
100,000 meters that report every five minutes send 333 messages a second, which is under 4% of a core, so nothing was optimised.

On a real cluster of two controllers and 40 gateways, with 10,000 meters under one `max` and 300 other messages a second, a voltage that crossed its limit went from the publisher to a setpoint at another gateway in 6 ms at the median, and 12 ms at most in 40 tries.

## What is not solved

- A message that is published anew after its false date has passed, to a driver that never heard it before, is the same in every byte as a true one. Only `clock_error_s` guards against that.
- Nothing compares an input's name with the program's. A misspelt one shows only as a missing reading.
- There is no Sparkplug, MQTT 5 or WebSocket, no metrics for Prometheus, and no systemd unit. Only Mosquitto has been tried.
