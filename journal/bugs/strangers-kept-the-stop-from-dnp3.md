# Silent strangers kept a DNP3 master, and its stop, out

**Found by** a tester (a model) who wrote none of the code, on `d9c0dde5`.

**How it showed.** Something at a standby's address opened 32 connections to the TLS port and sent nothing. The real master was hung up on for as long as that went on.

**Cause.** A connection took one of the port's 32 places when it was accepted, before any handshake, and no place was ever given to a newcomer. The plain ports did the same.

**Fix.** A caller counts as a master only once it has spoken, and over TLS has finished its handshake. Up to 64 others wait apart. With more, the oldest from the address that has the most is closed, and the port then pauses for 5 ms.

**Not chosen.** A short deadline for the handshake only makes the strangers call again sooner. A quota for each address does not help a master that is behind the same NAT as they are.

**Cost.** A port may have 96 connections open, where it had 32.

**Left.** More than 64 strangers at the master's own address, which call again at once, leave it a third of a second for its handshake. A flood that fills the kernel's queue still keeps new connections out.

**Tests.** `callers_that_say_nothing_keep_no_master_out_and_displace_none`, and the story `strangers_keep_the_stop_from_dnp3_over_tls`.
