# Standbys withheld news from a gateway that had just asked for an echo

**How it showed.** In three pairs of `field-faults` on 1,000 processes, healthy feeders were as quick as on 1dd232bf. But the slowest reaction of a feeder that had lost a host took 250, 366 and 383 ms, against 120, 110 and 67.
No test looks at so small a delay. In each slow episode that we traced, every gateway but one had its cut within 55 ms.

**Cause.** One lost packet has a gateway ask all four hosts for an echo. [So that standbys do not go on serving it](standbys-served-on-after-a-shared-pause.md), they then sent it nothing for about half a second, once they had heard from a better twin.
That took in news. If its own host died just then, or that one packet was lost, the gateway waited a tick.

**Fix.** In a flat tree every host tells it news, as the rule on failover always said.

These are three simulations of 150 controllers for two minutes, with a tenth of them failing every 10 s. Each row has about 188 episodes in which a host had failed.

| who is told | over 120 ms | the slowest, ms | simulated fault tests that failed, of about 550 |
| --- | --- | --- | --- |
| 1dd232bf | 0 | 92 | |
| before | 3 | 250 | 0 |
| Every child is told whatever news has changed. | 0 | 96 | 3 |
| Every child is told what leaves its firm band. | not run | | 5, of the first 330 |
| A gateway is told 50 ms later, unless a better twin says that it is telling. | 2 | 366 | not played |
| **The first of those, in a flat tree alone** | 0 | 119 | 0 |

The third fails where the better twin does tell, and its packet is lost. All the tests that failed have deep trees, where a standby's answer must be [proved anew at each level](../racing-twins.md). So deep trees keep the old rule, and its rare delay.
Each row is also another draw of those tests, so the last may owe part of its 0 to chance.
