# What a packet costs a controller

**The problem.** The target is 25 µs of CPU for each packet. With twins it was 45 on an idle machine, and 60 under `two-teams`. This is a profile, and nothing has yet been changed by it.

It is of `busy` on 100 real controllers, built from `22b36515`, on a loaded machine where a packet took 70 µs.

| where | share of the CPU |
| --- | --- |
| poletop's own code, with the cipher | 52% |
| the kernel: waiting and waking; sending; receiving | 19%; 13%; 2% |
| the C library, about half of it allocating | 11% |

The profile is flat. The dearest function of ours, `handle_datagram`, has 2.2%, and even the C library's stub for `epoll_wait` has 2.5%. So we take the cost to be that of cold caches after each sleep. The machine has no counters that could show it.

`strace` on 25 of those controllers, for 5 s, counted 14,000 packets and 5,313 wake-ups:

| woken by | then sent something | sent nothing |
| --- | --- | --- |
| a packet | 663 | **3,049** |
| a timer | 832 | 769 |

**The roofline.** The system calls and the cipher take 11 µs when they are warm. If the rest goes with waking, then at 45 µs a wake-up costs 90. So 25 µs needs one wake-up in 6.4 packets, where there is now one in 2.6.
Waking only to send would give one in 9.4, or 21 µs.

| option, none built | by arithmetic |
| --- | --- |
| Let packets gather for 2 ms | Almost nothing: the median board gets a packet every 40 ms or so. |
| Let them gather for longer | It delays news, as [it did before](wake-ups.md). |
| Steer mirrors and calm frames to a second socket, which is read only when the node is awake anyway | Up to 57% of the wake-ups. It needs a bit in the clear header, and the kernel's times of arrival, or round trips would seem longer. |
| Wake for no timer that has nothing to do | Up to 14%. |
