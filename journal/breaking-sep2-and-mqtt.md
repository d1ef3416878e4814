# Breaking IEEE 2030.5 and MQTT

A tester (a model) who wrote none of the code used both drivers from their documents, without reading their source. Each trial had two real controllers, and a real server
or a real Mosquitto. The clients were a page of Python that sends the XML by hand, and `py20305` wherever a real client's reaction mattered. Most grids had under 25 homes, on loopback, with debug builds from 1a77a182 on.

Rank 1 is a wrong value or lost data, rank 2 a needless fail-safe or a false display, and rank 3 the rest. "Fixed" means that the trial was played again on a build with the fix.

## What was found

| rank | what happened | now |
| --- | --- | --- |
| 1 | Restoring a backup deleted later registrations. `py20305` then got 404s, dropped its program, did not register again, and **kept 5 kW for the 110 s that it was watched, under a lease of 26 s and a stop.** | Fixed. It obeyed a stop at its next poll. |
| 1 | One phase of a meter that had declared several was taken for the whole power. A post of 0 W on phase A confirmed a stop, though B had last shown 4 kW. | Fixed |
| 1 | Forward and reverse registers that were posted a second apart gave a site's power as 0 while it exported 4 kW. That confirmed a stop too. | Fixed |
| 1 | An MQTT message with a bad quality was ignored if it had no value, or the last value's time. The old reading stayed in force. | Fixed |
| 2 | A schedule's row was not published once the lease overlapped its start, even by a second. The device was up to a poll late, and would have missed the whole row if the cluster had died. | Fixed |
| 2 | Under a lease of 60 s, revoking a gateway failed the others of its scope safe for 48 s. Killing it cost them nothing. This was so for any kind of gateway. | Fixed, with a story |
| 2 | For a home that `export_limit` held back, `why --at` said that it "was free to produce", and `report` put 80% of the loss under `unknown`. | Fixed |
| 2 | `watch` showed no rows of an input that no rule read, but for `voltage` and `power`. | Fixed, [at last for any gateway](sep2-on-the-cluster.md#inputs-that-no-rule-reads) |
| 2 | Superseded controls are listed first until their leases end: 55 of them after a minute of changes. A GET with no `l`, or a subscription with a limit of 1, showed only those, even under a stop. | Fixed: the control in force is listed first |
| 2 | A home that made 0 kW of a possible 2, under limits of 3 and 5 kW, had its loss charged to the program. | Open, with no test. See below. |
| 2 | A retained MQTT reading that had been withdrawn came back when the driver restarted. One that had been refused as future-dated was taken later. | [Fixed](mqtt.md#what-a-restart-forgets) |
| 3 | Readings in a `MirrorReadingSet` got 201 and were dropped. A battery with only `storConnectStatus` counted as disconnected. A limit of -1 kW was served as 0, and shown as -1. | Fixed. The last is now shown as unwritten. |
| 3 | MQTT payloads with a byte order mark, or a NUL at the end, were refused. | Fixed |
| 3 | The MQTT driver did not say why it could not read a `gateway.toml`. | Said to be fixed, and not tried again. |

The worst could be seen only with a real client. A 404 looks like a safe refusal, but `py20305` takes it to mean that it has no program, and so no default control either. **Any answer that takes a device's program away can free the device.**
Taking a device from an aggregator that keeps others also gives 404s. That was not tried with a real client.

### The loss that is charged wrongly

A story with a socket's device that reports five times a second did not show it, so that story was dropped. Two IEEE 2030.5 homes then posted the same readings every 2 s for 16 s: 0 W, with a `statWAvail` of 2 kW, under an `export_limit` of 3 kW.
The one with `post_s` 2 lost nothing, and the one with `post_s` 60 had 0.002 kWh charged to the program. With posts a minute apart, whole minutes were charged. So it depends on the declared period. The cause was not traced.

## What held

- **Units and signs:** multipliers from -9 to 3, each direction of flow, `forward`, maxima and minima beside averages, line-to-line voltages, energy registers, and totals beside phases. Limits are rounded down.
- **Ages:** old, future, questionable, repeated and out-of-order readings. Under `fresh 30 s`, the last control on a reading ended 27 s after it. Ages were true after a kill and after a clean restart.
- **Stops:** no client that was silent, gave no response, only acknowledged, opted out, answered an old control, or went on producing was confirmed. One that relapsed was contradicted. Another client's response was refused.
- **Future controls** were cancelled or tightened by a stop, an override, a tag, a replaced or cleared schedule, and another program's fail-safe. `py20305` did not run a row that it had seen before a restart of the server and a stop.
- **Others' devices:** no client or aggregator could read, delete, register, report for or subscribe to another's, or have a notification sent to another's address.
- **Changes:** deploys that changed the lease, the fail-safe or the outputs; a rollback; two programs with different leases; swapped certificates; moves between gateways; a retired key; and duplicate or malformed LFDIs.
- **Two servers,** on one folder or on a copy of its disk, and a server with an old disk under a stop.
- **Bad requests:** deep nesting, entities, 5 MB bodies, extreme numbers and queries, and requests that never end, which were closed after 8 s. With 900 idle connections, a poll took 10 ms.
- **MQTT:** 43 odd times, numbers and payloads; batches; restarts of the broker, the driver and the gateway; a paused driver; a retained message of 30 MB; and mistakes in the mapping and the grid.

Not tried: load, lossy links, a step of the clock, the hour that comes twice, MQTT over TLS, and the console. `mqtt --check` does not know the program, so it passes an input or a column that is misspelt.

One report was wrong. A control seemed to start 4 s in the future, but the script had read its clock before a request that waited for the server to start.

## The tutorial

Its test once saw no setpoint differ under the shadow of section 9. We suspected that OpenDSS's regulator tapped down later, or that the slope oscillated. Neither is so: from 12 s to the end of two minutes, the peak stayed between 1.0355 and 1.0360.
It swings only at the start, from 1.047 down to 1.027 or less. The old shadow differed only above 1.025, so the test most likely asked in that dip, though no trial caught one so deep.

Waiting for a peak of 1.035 worked in three runs of three, but the first swing passes through that value too. The shadow now takes a tenth off every limit, which differs at any voltage under 1.06. The test is unchanged.
