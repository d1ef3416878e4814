# A dead first host delayed a new plan, and healthy leases lapsed

The story `a_schedule_after_a_fact_lapses_healthy_leases` was [called fixed](schedule-after-a-fact-lapses-healthy-leases.md) after two runs. It failed in 4 of 27. A pole is dead, a fact is saved, and then a schedule raises the limits. Healthy buses failed safe for 15 to 430 ms.

Printing each renewal showed this, in seconds from the fact. It needed no lost packet.

| | |
| --- | --- |
| 1.3 | The old plan's last renewal, until 2.9. |
| 1.65 | The plan begins, having waited for the dead pole. Four gateways get their assignments. |
| 1.85 | The schedule's rows come. The old plan's answers would now raise the outputs, so they renew nothing. |
| 2.17 | The fifth gateway gets its assignment. |
| 2.4 to 2.8 | The new plan's first writes. |

**The first guess** was that the rule against the old plan's renewals should be relaxed. But that rule keeps a tagged inverter from having full power. The odd thing was the fifth gateway, which was always 0.52 s late. Only a site's first host sent new assignments, and that was the dead pole. Its standby waited two gaps of 250 ms, and then sent a reminder. The whole scope's new plan waited for that gateway.

**Fix.** A standby sends assignments at once if some child has chosen it and no better twin has been heard for 2 s. Silence alone would not do, since the twins of a calm site seldom speak, and each would then send a copy over a metered link.

| least lease left in a turn | median | least of 96 turns |
| --- | --- | --- |
| before | 0.72 s | 0.10 s |
| before, with no schedule (48 turns) | 0.86 s | 0.59 s |
| after | 0.88 s | 0.68 s |

These are real processes of a debug build, on links of 20 to 30 ms with 1% loss, except that 32 of the turns in the first row had no loss. The test is `a_standby_hands_out_a_new_plan_as_soon_as_a_first_host_would`.
