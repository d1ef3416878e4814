# Short headers

**The problem.** A busy gateway has about 10.3 packets a second, so its target of 700 B/s allows 68 bytes for each. IP and UDP take 28, and the tag 16. The link's own header and stamp took 17 to 19 more,
which left 6 for the whole frame.

| option | header and stamp | why, or why not |
| --- | --- | --- |
| As it was: kind, index, counter, two clocks, lag | 17 to 19 | |
| **Only the low bits of each number** | **8** | Chosen. |
| Find the session by the sender's address, with no index | 7 | Not built. A router that changes a gateway's port would lose packets. |
| The sender's clock as the counter | 7 | Not built. The window against replays would be a set, and not 128 bits. |
| Low bits, checked by nothing | 8 | Not built. A process that is paused for 65 s would find its socket full of datagrams that look new. |

**How it stays safe.** The receiver guesses the high bits of the counter and of its own clock, and both are the cipher's nonce. A wrong guess is then a forgery. That draws a reset, and the sender goes back to
long headers. So does a sender whose peer has not shown for 8 s that it knows the time.

**What it gains by itself.** One simulated run each, of 60 controllers for 20 s with seed 8101, over the edge whose standbys sleep.

| a gateway's B/s, mean | before | after |
| --- | --- | --- |
| `calm` | 503 | 471 |
| `busy` | 915 | 829 |
| `cellular` | 2,158 | 1,987 |

**What it costs.** An index has 11 random bits and not 24, so a stranger who cannot see the traffic can guess one, and forge a reset. That prompts a handshake and loses no message, and a stranger could already
make a node look at handshakes. A datagram that is over 32 s late is counted as discarded. A node with over 1,792 sessions gives the rest long indexes.

**A wrong guess.** At first any peer that had been *heard* lately got short headers. When one clock had lost a day, that end was put right first, and its short reply then taught the other end a time that was wrong by a multiple of 65 s.
Everything looked old for good. `ages_are_true_again_a_lease_after_one_clock_has_lost_any_time` caught it.
