# Dying gateways used up everyone's long lease

**Found** at [a million inverters](../a-million-inverters.md), and shown on 60 gateways by a tester (a model) who wrote none of the code. It is row G3 of the list of `d9c0dde5`.

**How it showed.** With one gateway dying each second under a total, the healthy had 2.4 s left of a lease of 60, and used 21 times the bytes.

**Cause.** A dark gateway dates the total until it is given up, which was 2 s before the lease's end. Each answer that was 300 ms fresher was then worth a packet to every gateway.

**Fix.** [A third of a long lease is reserve.](../one-budget-of-time.md#the-reserve-of-a-long-lease) An answer that is only a little fresher waits until a quarter is left.

**Cost.** The beat is half of a long lease, where it was three quarters. A gateway that is dark for two thirds of the lease is done without.

**Tests.** `under_a_total_the_healthy_keep_a_quarter_of_their_leases_however_many_gateways_die`, and the story `dying_gateways_use_up_everyones_long_lease`.
