# The stop was confirmed while full power waited in the socket

**Found by** testers (models) who wrote none of the code. Row C2 of the list of d9c0dde5.

**How it showed.** A client that took a second for each write was sent every old value. One of the old zeros confirmed the stop, and the inverter then went to full power nine times.

**Cause.** A client was taken to be behind only when its socket was full, and a socket holds hundreds of lines. Any read-back after a line was sent counted as the answer to it.

**Fix.** An output's next write waits until the client has read its last, which the kernel tells: by `TIOCOUTQ` for a Unix socket, and by `sock_diag` for the client's end of a TCP one.
That alone is not enough, since the client may be carrying out the write before. So a read-back is put down to the earliest write that could explain it.
A smaller send buffer was the first idea. The least that Linux allows still holds several lines, and does nothing for TCP.

**Test.** `a_slow_client_has_one_old_value_at_most_before_the_newest_on_either_kind_of_socket`, those of `socket/backlog.rs`, and the story `a_stop_is_confirmed_while_full_power_waits_in_the_socket`.

**Cost.** One system call when a write follows another. A client that leaves a write unread for 2 s, with another waiting, is called unreachable. If a value came and went between two readings, the next is confirmed 2 s late.
Other systems than Linux have only the second half of the fix.
