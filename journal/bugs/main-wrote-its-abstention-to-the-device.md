# `program main abstains.` wrote a million million to the device

**How it showed.** Seed 305100145 wrote -999,999,999,999.999999 to an output with `take max`. Under `take min` that would have been as high a limit.

**Cause.** To abstain is to claim the loosest of all values, and only the merge of claims keeps that from a device. Gateways merged from the first *named* program on, but `main` can abstain too.
The judge had the same blind spot, and its reference gave the same number. It complained only that the lease had no end.

**Fix.** Claims are merged once any program is named or abstains, and the judge reads such a run as one of several programs.

**Test.** `main_alone_gives_its_failsafe_where_it_abstains`.

## Found in the same search

About 380 new seeds with declared times and several programs were played. These are the others that were traced.

| seed | what it showed | cause | cure |
| --- | --- | --- | --- |
| 305100165 | A new inverter had one program's old value, above the fail-safe of another that was being removed. | A program that leaves counts by its last claim, and this one had made none. | Its fail-safe counts in its place. |
| 305100014 | Under `lease 60 s`, a calm output lapsed for 3 s with no fault near. | One frame was dated 5 s earlier at its hosts than at its gateway, which promised the next by its own date. Hosts call a child only once that promise is overdue. Why it was dated so is not shown. | Under a long lease a frame is also overdue a tick before it would be given up. |
| 205000030 | A deploy took 11.6 s to reach a calm `wired` gateway. | Its only host had restarted with an empty disk, and so had no address for it. | None within the bytes. The manual says so. |
| 305100007, 305100012 | `in_force`. | The judge's. A dead start's claim went on after a later start had written a dropped output's fail-safe. | Such a write ends it. The first try let any later permit do so, and failed seven sound seeds in 80. |
| 305100035 | `duplicate`. | The judge's. A new start's first claim repeated `main`'s last write, though the device was given another program's value. | It counts as a resumption only then. |
| 305100070 | `phantom`. | The judge's. An old disk wrote its fail-safe out of order, which cannot be cured and is counted apart for one program. | So it is for several. |

Six more were late by 0.3 to 3 s, amid restarts on harsh links or slow boards, and were not traced further: 205000009, 205000073, 205000101, 305100020, 305100042 and 305100163.

## Three more false alarms of the judges

In each the device was right. The doctored records of `teams_doctored.rs` still fail as they should.

| seed | complaint | the judge's mistake | correction |
| --- | --- | --- | --- |
| 309000038 | `phantom` | It took an output to be out of service if `main` wrote twice in the turn in which merging began, since the write before was never traced as a claim. | A write is a start's own if it was numbered under the same permit as one of its claims. |
| 309000049 | `duplicate` | A new start's claim equalled the write in force, and nothing was written. | A first claim repeats nothing unless the device was given its value. |
| 309000022 | `in_force` | A dead start's claim ran on for its 20 s, after the device had reverted on another program's 2 s. | The device's reversion ends a dead start's claims. |

## Left as they are

- 201962002, 305100042, 309000001: a new device waits for slow meters after its permit, and is at its fail-safe for under a second more than the judge allows.
- 209000004: a gateway and its only host restarted 0.4 s after a schedule was saved. The row came back 0.5 s late, and the output was at its fail-safe meanwhile.
- 205000116: a restarted gateway has no readings until its slow meters report, for which the judge does not allow.
- 309000130: a device was removed from the grid while its gateway was down. The gateway came back with its disk and wrote no fail-safe, so the setpoint stayed for the last 13 s of its lease. It is a known issue.
- 305200017 is the judge's, and is not corrected. A gateway with no permit yet wrote 0, which is rightly the `take` of three programs' fail-safes. No claim had been traced, so the judge read it as `main`'s alone.
- Late, and not traced: 309000109, 309000133, 309000136 and 305200010 (harsh links), 200000297 (0.1 s, harsh links), 205000009, 205000073, 205000101, 205000164, 300100004, 305100020, 305100163, 305100224, 305100286, 305100295, 305100327, 309000013. Later commits have redrawn most of them.

## A stale setpoint that was the plant's

In 209000103 a write outlived its lease by up to 1.7 s, on two builds. The inverter had moved while every gateway restarted, and its new gateway wrote one of its outputs. The plant kept a device's timers under the last gateway
to write to any output, so it forgot those that the dead gateway had set. It now keeps the writer of each. The gateways were right.
