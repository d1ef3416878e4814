# A bus that was given to a pole with a dead gateway failed safe for a second

**How it showed.** The readings were optional, and the gateway had long been dead. The moved device's lease ended 3.7 s after the deploy, and it was served again a second later. Its timers could start again too.

**Found by** a tester.

**Cause.** A part that computes something of its own added the gateways that it lacks to those that its parent's answer lacked, which already included them. So the new pole's answers lacked two where the old pole's lacked one,
and the output waited for a plan that seemed to cover fewer gateways. That had been harmless until [such a wait could outlast the lease](n-half-delivered-revision.md).

**Fix.** A part adds only what it lacks beyond what it has told its parent.

**Cost.** When a gateway returns, its own pole's answers go on saying that one is missing until the parent has heard, which is a round trip later. Before, the count fell in two steps.

**Test.** `a_bus_that_is_given_to_a_pole_with_a_dead_gateway_does_not_fail_safe`.
