# A gateway that has returned can look dead

**Found by** [the long search](../the-long-search.md), in seed 79600235. On harsh links, an `optional` reading was still left out just over 3 s after its gateway had returned.
That seed has passed since its timing moved, and **was never traced**. So this entry shows that no design can rule the symptom out, and not that it was the cause in that run.

**Two runs that a host cannot tell apart.** A gateway with an `optional` reading dies at second 0, and its hosts give it up.

| | the first run | the second run |
| --- | --- | --- |
| second 10 | It stays dead. | It starts, and sends frames and check-ins. |
| seconds 10 to 14 | Nothing comes from it. | A burst of loss takes every packet that it sends. |
| what is right at second 14 | To go on without its reading, as `optional` asks. | To use its reading, or to fail safe. |

Every other node has had the same messages at the same times in both, so it does the same in both. To fail safe in the second run it would have to fail safe in the first,
and then no reading would be optional. Sending more makes the second run rarer, and at 10% loss in bursts never impossible.

It is now among [the limits](../../docs/known-issues.md#what-cannot-be-cured). A program that cannot do without a living gateway's reading declares it required.
