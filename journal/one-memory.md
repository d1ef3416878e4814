# A device has one memory

## The problem

Testers lifted trips in nine ways, most with no fault. A device was remembered in four places, each with a life of its own: `kept` rows went to hosts and keepers, ended timers were a hint on one disk,
hosts forgot at a restart, and the keepers forgot by a count. Each bug was a gap between two of those lives.

## The design

The stamped rows already had what the rest lacked: an order among copies, a way to the hosts and the keepers, a hand-over, and drops. So whatever else must be remembered of a device is now such a row,
and the rows themselves live longer: on hosts' disks, and for as long as a rollback could bring the device back.

| where to keep a timer's end | why, or why not |
| --- | --- |
| A field of its own in the holder's word, the permit and the keepers' log | Three formats change, and an empty disk or a release still loses it. |
| The timer as a `kept` state | Its count would be saved each second, each reset would wait for a disk, and a count is worth nothing after a gap in any case. |
| **A row that says only whether it has ended** | Chosen. No format changes. Nothing waits for it, since to lose it leaves the fail-safe. Only a timer that bounds a fail-safe needs one. |

| when a host answers a patch | why, or why not |
| --- | --- |
| Once it is synced | Each trip would wait for a second disk, and for ever if the hosts' disks were full. |
| **At once, while another thread syncs it** | Chosen. The gateway's disk has it by then, so it is lost only with every disk that had it. |

| how a dead gateway's record reaches the keepers | why, or why not |
| --- | --- |
| Hosts send it when the gateway falls silent | To a standby a calm gateway is always silent, so each jump would cost the keepers four more messages, and each of those an acknowledgement. |
| Hosts repeat the gateway's last unanswered request | It is in no file, and a row that has used up its budget is in no request. |
| The new gateway fetches it | The keepers would have to store the old hosts, and the row would be missing for ever if they were gone. |
| **The leader asks for it before a release** | Chosen. It costs nothing until then, and hosts need remember nothing about it. |

None of the others was built.

## What cannot be told apart

**A release with the holder's hosts out of reach.** In one run the area was cut off, the latch tripped, and the gateway died. In the other it did not trip. The keepers have heard the same in both.
At first the administrator's word stood, since to refuse would leave a device whose area has been destroyed with no writer for good. It is now [refused](bugs/a-release-while-its-hosts-are-away-loses-a-trip.md), and a revocation is the way out.
