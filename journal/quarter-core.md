# Why boards with a quarter of a core collapsed

**The problem.** On 1,000 processes, `benches/run quarter-core` never came under control, and the plant ran 31 s late. The simulator showed nothing of it.

It also happened on 100 (`benches/run --size 100 --seed 7 --seconds 24 quarter-core`). In both of two runs the watchdog ended `s4a`, because one turn of its
control thread had taken 15 s. All figures here are from single runs on a busy machine.

## The first cause: each check-in opened a whole slice

`perf` showed that thread inflating, decoding and hashing. A gateway that lacks its assignment checks in with every host, at least every 400 ms. For each check-in
the host opened the site's slice and built the hash tree over all its assignments, to send one. That took about 1.5 ms, and `s4a` had some 260 sessions. So it needed
a whole core just to answer. With a quarter it fell behind, its answers came late, and the gateways asked again. The work grew with the square of a site's size, at every start and
every deploy. The simulator charges for packets and cells, and so did not see it.

A slice is now cut up once, and the excerpts are cached for 10 s after their last use. The same run then had no fail-safe and no broken promise, and was in force in 4.4 s.

## The second cause: the quota undid the niceness

In a large run the controllers give way to the plant and the relay, with a niceness of 12. But niceness counts only within a control group, and each board's group
had the default weight. So each of 1,000 boards weighed as much as a thread of the plant. The groups now have the weight of that niceness.

To crowd 100 controllers as 1,000 crowd 32 cores, the run was held to three cores. With the old weight it broke convergence. With the new one it broke no promise, though
it was still void, with the plant 1.1 s late. [A later run on 1,000](figures-after-the-repairs.md) also broke no promise, and was also void.

## What was not the cause

- **The order of work.** A turn reads all that is in the socket, up to 4,096 packets, before any timer runs.
- **The cost of a packet.** Over 5 s of all the poles, 56% of samples were in their own code, with no function over 2%. `sendto` had 17%, about half of it in
  waking the receiver, `epoll_wait` 12%, and `recvfrom` 1.5%. Writing traces did not show. Batching system calls could save little, so it was not built.
- **The plant's gateways.** Their profile has the same shape, and each of four plant processes took a fifth of a core or less. The plant and the relay are under no quota.

A keeper's compilers share its board's quota, as they would share its core. The kernel enforces a quota at its ticks, 4 ms apart here, so a board can overrun its 2.5 ms and
then wait out more than one period.
