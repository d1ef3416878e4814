# Keepalives in place of check-ins

## The problem

A gateway checked in with each of about five controllers every 15 to 20 s, and each check-in drew a receipt. Counting every byte showed that this cost 51 B/s under any lease:
48 of a calm gateway's 84 B/s at 10 s, and more than twice the 19 B/s that a plan of 50 MB a month allows. It could not simply go. Hosts push news, so behind a NAT that forgets in 30 s,
53 of 296 episodes went unanswered without it.

The routine check-in turned out to do four jobs, and only the first was written down.

| job | what does it now |
| --- | --- |
| Keep the NAT's mapping open. | A keepalive of 54 bytes after 26 s of the gateway's silence, to hosts only. It draws no reply. |
| Keep the gateway's idea of the host's clock fresh. That fades by a thousandth of the silence, and a frame then looks so much older. | A ping, once the host has been unheard for 30 leases, or 120 s at most. |
| Find a host that has restarted. | The host asks a twin to tell the gateways that it has not met, 28 a second. |
| Find new hosts when the old are gone, and anything else that nobody pushes. | While no answer holds a lease, or a controller is silent or strained, check-ins go as before. Otherwise one in 45 is made. |

## Figures

Simulated, on `generate lakeshore --controllers 30 --seed 7` and 300 s of `calm`, with standard links and `nat_s = 30`. Each is one run, the mean gateway's B/s with IP and UDP, and none had a fail-safe.

| lease | 2 s | 10 s | 60 s | 60 s, no NAT, `keepalive_s = 0` |
| --- | --- | --- | --- | --- |
| B/s | 349 | 40.6 | 15.7 | 10.2 |
| the target | 270 | 40 | 19 | |

Between two ends alone, a standby costs under 2.7 B/s, and under 1.1 with keepalives off. So keeping in touch with four hosts and a contact is 10 to 11 B/s, a little over the 9 that was hoped for. The pings are the difference.
**The target at 2 s is missed,** and what is left there is frames and answers. The chase and the fetch were not measured apart, since neither sends anything on a calm grid with no loss.

On real processes, with every gateway's outside port changed each 30 s, there was no fail-safe, and the slowest of 24 reactions took 292 ms. It was 289 before.

## Options

- **Keepalives and nothing else,** as in the first rough patch, with a check-in every 170 s. By arithmetic that loses in three ways, so it was not built again.
  One lost keepalive closes a mapping for about 20 s, which on a link that loses 3% is 2% of the time. A restarted standby has no sessions for up to 26 s, where it had been 20. And under a 2 s lease the first frame to a standby looks up to 170 ms old.
- **Two keepalives for each timeout** survive one loss, and double the cost. Instead a keepalive says when the next will come, and the host asks for one that is 0.9 s late, three times, while the mapping is still open. That costs only when one is lost.
- **A keepalive in the clear** would be 32 bytes. The host could then not believe a new outside port.
- **The check-in as the ping** would be one mechanism fewer, and about 2 B/s more, which is a tenth of the plan.
- **A check-in at once when a lease lapses** would have every gateway of a scope check in with every host at the worst moment. So the routine keeps its step while its check-ins are skipped.
- **Twins that announce a restart** unasked cannot know how many handshakes the restarted host can bear. The host knows whom it lacks, and asks only while it is not strained.

A keepalive has a short header though its receiver has long been unheard, since a wrong guess of the clock costs it only a handshake. That saves 9 bytes of 63.

## Tests

`sim/middleboxes.rs` has a standby that must push news through NATs after 45 s of calm, with keepalives and without, and standbys that must do so 3 s after a restart. `link/tests.rs` has the cost, and the chase of two lost in a row.

## What is left

- `gateway/src/hosts.rs` has grown by about 30 lines, and not shrunk. Its retries are still those of a start.
- If all the hosts of a site restart at once with empty disks, a deploy, a stop or news waits for a gateway's next keepalive, up to 26 s. With their disks they [ring each gateway](declared-leases.md#restarts).
- A gateway that is idle, or is cut off from its hosts, still pays for routine check-ins.
- The simulated NAT forgets, but gives no new port afterwards.
- A contact that is no host gets no keepalive, so a summons from such a depot does not pass a NAT. The gateway then learns of a move from its hosts, or once it is no longer served.
