# Bugs

Each bug has one file, and is listed under the component where it showed. Add a new one at the end of its list.
[The known issues](../../docs/known-issues.md) are the current list of what is open. An entry's mark here says how it stood when that entry was last revised.

A letter and a number name a row of a testers' report on `88f3375`, or for W on `ca7f9eb1`, unless the entry says that it is of `a79917ef`. Those reports are not kept here.
Where a first case is named as a script, it is the finder's own, and the project has the test that is named beside it.

[Failover and the order of readings](#failover-and-the-order-of-readings) · [Links, clocks and traffic](#links-clocks-and-traffic) · [Delivering and changing plans](#delivering-and-changing-plans) · [Starts, permits, moves and fail-safes](#starts-permits-moves-and-fail-safes) · [States](#states) · [Timers](#timers) · [`hold` commands](#hold-commands) · [The stop and overrides](#the-stop-and-overrides) · [Schedules](#schedules) · [Drivers and `probe`](#drivers-and-probe) · [Saving, elections and the archive](#saving-elections-and-the-archive) · [Facts, deploys and their guards](#facts-deploys-and-their-guards) · [Backups and restores](#backups-and-restores) · [Upgrades](#upgrades) · [Keys, thieves and floods](#keys-thieves-and-floods) · [The language and the compiler](#the-language-and-the-compiler) · [`init` and `import`](#init-and-import) · [`status`, `sites`, `watch` and `why`](#status-sites-watch-and-why) · [History, reports and alarms](#history-reports-and-alarms) · [The console](#the-console) · [SCADA](#scada) · [Tests, checks and the simulated grid](#tests-checks-and-the-simulated-grid)

## Failover and the order of readings

Mostly in `protocol`, `part` and `controller`.

- [W2: a setpoint went A, B, A when two hosts swapped sites](w02-setpoint-came-back-when-hosts-swapped.md)
- [C10: a standby that a late packet woke caused fail-safes, with no fault](c10-waking-standby.md)
- [C11: a standby that was dropped and restored never served again](c11-restored-standby.md)
- [C12: two poles that lost their gateways defeated failover](c12-two-deaf-poles.md)
- [C13: a tree of six hops failed safe with no fault](c13-six-hops.md)
- [C17: leases lapsed outside an area that was cut off, and a cold start on a busy core missed promise 1](c17-cut-area-and-cold-start.md) **Partly open.**
- [A dead gateway delays its feeder's corrections](n-dead-gateway-delays-corrections.md) *Its known issue is a plain test since twins and activation.*
- [A gateway went back and forth between a host that had returned and its standby](n-gateway-flaps-between-hosts.md) **Partly open.**
- [A scope that spans areas failed safe when every keeper's board was down](n-hub-hosts-are-all-keepers.md)
- [A device left its fail-safe for 15 ms](n-lease-that-is-all-but-over.md)
- [With gateways over 400 ms there and back, a dead pole caused fail-safes](n-long-links-defeat-failover.md) *Its known issue is a plain test since twins and activation.*
- [One slow controller sent its whole scope to fail-safe](n-one-slow-controller.md)
- [A site seemed lost for a moment when its controller came back](n-returning-host-seems-lost.md)
- [After a failover a device got its last setpoint again](n-setpoint-goes-back-after-failover.md) **Partly open.**
- [When a cut area came back, a total lacked a gateway that was never out of touch](n-short-total-after-a-heal.md)
- [On links that are too slow, a standby stayed awake for good](n-standby-kept-awake-on-slow-links.md)
- [A timer that had ended started again for a gateway that it did not need](n-timer-starts-again-for-another-gateway.md) *Its known issue is a plain test since twins and activation.*
- [A total could cross its limit with no gateway saying so](n-total-crosses-unseen.md)
- [On harsh links a value was computed without a living gateway's readings](n-value-without-a-living-gateway.md) **Partly open.**
- [A dead gateway sometimes sent its whole scope to its fail-safe, on good links](n-woken-standby-doubts-a-death.md)
- [One stalled gateway was taken for a queue, and a healthy feeder failed safe](n-one-stalled-gateway-slows-its-pole.md)
- [A gateway's frames were filed under a start that had died](n-frames-of-a-dead-start.md)
- [A cut that one host had lifted was made again by another](n-lifted-cut-nearly-comes-back.md) **Partly open.**
- [Under a cap on the whole grid, weak and dark gateways fail healthy inverters safe](a-cap-on-an-ordinary-day-fails-healthy-inverters-safe.md)
- [A crowded root called every standby at its start](a-crowded-root-calls-every-standby-at-its-start.md)
- [A few packets of an absent gateway fail its feeder safe](a-few-packets-of-an-absent-gateway-fail-its-feeder-safe.md)
- [A living gateway that is moved to a dark area is dropped, and its cut lifts](a-gateway-moved-to-a-dark-area-is-dropped-and-its-cut-lifts.md)
- [An answer that was held up ended the wait for a missing gateway](a-held-up-answer-ends-the-wait-for-a-gateway.md)
- [A host's restart lifts the cut of a gateway that is still heard](a-hosts-restart-lifts-the-cut-of-a-gateway-that-is-still-heard.md)
- [A late frame was kept because its host was still sending](a-late-frame-was-kept-for-its-host.md)
- [A sensor that changed gateway took other outputs back](a-moved-sensor-took-outputs-back.md)
- [A gateway that has returned can look dead](a-returned-gateway-looks-dead.md)
- [A paused gateway drops a reading that it has, and lifts the cut](a-paused-gateway-drops-its-reading-and-lifts-the-cut.md)
- [A pole that had lost time never answered a gateway](a-pole-that-lost-time-never-answered.md)
- [A product of two zeros had no band](a-product-at-zero-had-no-band.md)
- [A restart beside a silent inverter failed the feeder safe](a-restart-beside-a-silent-inverter-fails-the-feeder-safe.md)
- [A restarted gateway is given up while it talks, and its cut lifts](a-restarted-gateway-is-given-up-while-it-talks-and-its-cut-lifts.md)
- [A slow gateway came and went, and each time the others' leases ran out](a-slow-gateway-comes-and-goes.md)
- [A gateway that had just started sent no copies on harsh links, and was given up](a-young-gateway-drops-its-copies-on-harsh-links.md)
- [Once one inverter's fail-safe is acknowledged, the rest of its feeder can fail safe with no new alarm](acknowledged-failsafe-hides-the-rest-of-its-feeder.md)
- [Each host's reminder began the wait again](each-hosts-reminder-began-the-wait-again.md)
- [An outage well within the lease lifts a cut, if readings move](an-outage-well-within-the-lease-lifts-a-cut.md)
- [Bands went only once round a recursion](bands-went-once-round-a-recursion.md)
- [Counts of news went right round](counts-of-news-went-right-round.md)
- [A cut was lifted just after a short outage of the links](cut-is-lifted-just-after-a-short-outage.md)
- [A count of distinct readings had no band](distinct-readings-had-no-band.md)
- [Each change of host broke the routes above it](each-change-of-host-broke-the-routes-above-it.md)
- [A gateway took a value that lacked its own reading](gateway-does-without-its-own-reading.md)
- [One lost call gave a living gateway up](one-lost-call-gives-a-living-gateway-up.md)
- [A host that had lost its parent seconded one that was cut off](orphaned-host-seconds-one-that-is-cut-off.md)
- [An output undid a change on older readings](output-steps-back-on-an-older-reading.md)
- [Proofs of order were lost under a hub, and outputs failed safe](proofs-of-order-are-lost-under-a-hub.md)
- [Restarting one gateway failed its whole feeder safe](restarting-a-gateway-fails-its-feeder-safe.md)
- [A short total was shown as sound as a pole lost its gateways](short-total-is-shown-as-sound.md)
- [A pole that was cut off kept its gateways from the true root's answers](a-cut-off-root-twin-kept-its-gateways.md)
- [Waiting for proofs aged the leases of a still scope on harsh links](waiting-for-proofs-aged-a-still-scope.md)
- [A restarted pole's small slices waited for a stream](small-slices-waited-for-a-stream.md)
- [A first request waited as long as a repeat](a-first-request-waited-as-a-repeat.md)
- [A site with no gateways aged every lease of its scope](a-site-with-no-gateways-aged-every-lease.md)
- [Two margins: a run of loss on one radio, and gateways that go dark together](margins-on-harsh-links-and-with-dark-gateways.md)
- [Standbys served on after a pause that every host shared](standbys-served-on-after-a-shared-pause.md)
- [A stale answer revived the dispute over a lost area](a-stale-answer-revived-a-dispute.md)
- [Standbys withheld news from a gateway that had just asked for an echo](standbys-withheld-news-after-an-echo.md)
- [A revoked gateway was waited for until its next beat](a-revoked-gateway-was-waited-for-until-its-next-beat.md)

## Links, clocks and traffic

Mostly in `protocol` and `daemon`.

- [C1: a slew of one clock stopped control for a thousand times as long](c01-slewed-clock.md)
- [C2: a controller with a new address was never found](c02-moved-controller.md)
- [C6: after 25 to 49 days apart, a session was dead for good](c06-a-month-apart.md)
- [C7: a datagram that was held for 49.7 days looked fresh](c07-held-datagram.md)
- [C8: a storm kept itself going after its cause had ended](c08-storms.md)
- [C9: a busy controller went silent, and its watchdog killed it](c09-busy-controller.md)
- [C14: on harsh links to gateways, a still grid was in fail-safe 2% of the time](c14-harsh-links-to-gateways.md)
- [C16: seeds of the search missed promise 1](c16-seeds-that-converge-late.md) **Partly open.**
- [C18: on harsh links, pauses of 50 ms made leases lapse 1% of the time](c18-short-pauses.md)
- [A controller whose clock stood still in a pause served stale setpoints](n-clock-that-stands-still.md) **Partly open.**
- [Poles with dozens of gateways fill their harsh links](n-crowded-poles-on-harsh-links.md) *Its known issue is a plain test since twins and activation.*
- [On harsh links a few lost packets ended a lease](n-harsh-links-end-leases-early.md)
- [Eight seeds in 20,000 converge late on links that are not harsh](n-late-on-good-links.md)
- [With 1,000 controllers on one machine, `quarter-core` has many fail-safes again](n-quarter-core-fails-safe-again.md) **Partly open.**
- [Links that were too slow for any lease carried three times their usual packets](n-slow-links-triple-traffic.md)
- [Traffic can still be twice its usual rate two seconds after a narrow link has healed](n-traffic-lingers-after-a-queue.md) **Open.**
- [A controller with a new key is unreachable for half a minute](a-controller-with-a-new-key-is-unreachable-for-half-a-minute.md) **Open.**
- [A host's old word that it was strained slowed its gateways' check-ins](a-hosts-old-strain-slows-its-gateways.md)
- [A narrow link between controllers stayed full](a-narrow-link-between-controllers-stays-full.md)
- [A reminder went ahead of every reply](a-reminder-went-ahead-of-every-reply.md)
- [On busy cores a renewal came after its lease, and a fail-safe came late](a-renewal-comes-after-its-lease.md)
- [Control returns late after many faults on good links](control-returns-late-after-many-faults-on-good-links.md) **Partly open.**
- [Six seeds that the fourth round's first search left untraced](six-seeds-of-the-fourth-round.md)
- [An ordinary day sent four times the bytes, and once collapsed](an-ordinary-day-collapsed.md)
- [A gateway that had moved called its new host ever more seldom](a-moved-gateway-called-its-new-host-ever-more-seldom.md)
- [Two faults of very slow links](two-faults-of-very-slow-links.md)
- [Under a long lease, a witness whose clock had stood still too let a setpoint outlast its readings](a-witness-had-stood-still-too.md)

## Delivering and changing plans

Mostly in `controller`, `gateway` and `keeper`.

- [W1: a saved emergency stop was ignored for good](w01-saved-stop-is-ignored.md)
- [C3: a bus that was given to another area was never served](c03-bus-moved-to-another-area.md)
- [C4: a large assignment never reached its gateway](c04-large-assignment-never-arrives.md)
- [C15: deploys on harsh links set off a storm, and a wrong value stood after the deadline](c15-deploys-on-harsh-links.md)
- [An area whose depots were down got no change](n-area-without-its-depot.md)
- [One dead gateway held a deploy up for 10 s](n-dead-gateway-holds-up-a-deploy.md)
- [A gateway that a deploy left with no duty was never told](n-gateway-left-with-no-duty.md)
- [A revision that is half delivered when every keeper dies sent part of a feeder to fail-safe](n-half-delivered-revision.md) *Its known issue is a plain test since twins and activation.*
- [An idle gateway that is given a bus of another area waited up to 15 s for its hosts](n-idle-gateway-waits-for-its-hosts.md)
- [A large assignment came too late over a poor link](n-large-assignment-comes-late.md)
- [A new area was never served once the first keepers had been replaced](n-new-area-after-the-first-keepers.md)
- [A keeper that returned filled its link with answers to old asks, and its slices could not get out](n-old-asks-fill-a-keepers-link.md)
- [A gateway that restarted just after a deploy went back to a host's old address](n-old-plan-brings-back-an-old-address.md)
- [A bus that was given to a pole with a dead gateway failed safe for a second](n-pole-counts-its-dead-gateway-twice.md)
- [A controller could ask for one slice for ever](n-proof-is-asked-for-for-ever.md)
- [A slice did not get through a full link for four seconds](n-tail-of-a-slice-is-dropped.md)
- [A new plan's value lacked a site that the old plan still heard](n-new-plan-lacks-a-living-site.md)
- [A stream of facts costs a fail-safe on boards with little time to spare](n-stream-of-facts-on-busy-boards.md)
- [A change took 9 s to pass an area's dead depots](n-change-waits-for-dead-depots.md)
- [A saved change was not in force in 5 s](n-change-in-force-late.md)
- [A brief fact was never in force](a-brief-fact-was-never-in-force.md)
- [Each fact stalled a large gateway until its leases lapsed](a-fact-stalls-a-large-gateway.md)
- [A keeper that had just started took an overtaken change as begun](a-keeper-that-started-took-an-overtaken-change-as-begun.md)
- [A feeder that changes its site is hurried by another's change](a-new-site-is-hurried-by-anothers-change.md) **Partly open.**
- [A new state waited for ever for a gateway that could not get the plan](a-new-state-waited-for-a-deaf-gateway.md)
- [A queue of saves on harsh links converges late](a-queue-of-saves-on-harsh-links-converges-late.md)
- [A schedule with no save yet stalled each change beside a held device](a-schedule-with-no-save-stalled-every-change.md)
- [A slow pole kept its gateways from every new plan](a-slow-pole-keeps-its-gateways-from-a-new-plan.md)
- [An old plan's last write left the new one no time](an-old-plans-last-write-fails-the-new-one-safe.md)
- [Brief facts were saved, and missed their latches](brief-facts-missed-their-latches.md)
- [A deploy waited for the plans of programs that it replaced](a-deploy-waited-for-plans-of-replaced-programs.md)
- [A change during an outage failed the healthy areas safe](change-during-an-outage-fails-healthy-areas-safe.md)
- [A deploy at a large gateway gave short totals](deploy-at-a-large-gateway-gives-short-totals.md)
- [A deploy on a calm grid set off a storm that fed itself](deploy-on-a-calm-grid-sets-off-a-storm.md)
- [A fact made the rules drop a gateway that was still heard](fact-drops-a-gateway-that-is-still-heard.md)
- [A moved gateway waited up to 20 s for its assignment](moved-gateway-waits-for-its-routine-check-in.md)
- [A rollback or restore to before new addresses strands an area's gateways](rollback-or-restore-past-new-addresses-strands-an-areas-gateways.md)
- [A stream of saves kept twenty plans at work](saves-keep-twenty-plans-at-work.md)
- [A schedule after a fact lapses healthy leases](schedule-after-a-fact-lapses-healthy-leases.md)
- [A dead first host delayed a new plan, and healthy leases lapsed](a-dead-first-host-delays-a-new-plan.md)
- [The first delay of a deploy multiplied its traffic](the-first-delay-of-a-deploy-multiplied-its-traffic.md)
- [Under a long lease, a fault kept a new plan from answering by its deadline](a-long-lease-hid-a-fault-from-a-change-of-plan.md)
- [One program took the readings that a gateway had sent for another](one-program-took-anothers-readings.md)
- [`program main abstains.` wrote its abstention to the device, and seven more seeds](main-wrote-its-abstention-to-the-device.md)

## Starts, permits, moves and fail-safes

Mostly in `gateway`.

- [W7: one silent sensor raised an inverter that a fact held at zero](w07-silent-sensor-lifts-a-tag.md)
- [E2: a moved device had two writers](e02-moved-device-has-two-writers.md)
- [E3: the versions of a moved device started again](e03-moved-device-versions.md)
- [E4: one lost disk repeated versions](e04-lost-disk-repeats-versions.md)
- [E5: a host said that it had saved a boot record before it had](e05-receipt-before-the-sync.md)
- [E6: a gateway and its area lost their disks, and it looked like a first start](e06-area-loses-its-disks.md)
- [E7: an output that was dropped and restored took an old revision](e07-restored-output-takes-an-old-revision.md)
- [E10: a gateway that restarted with no host never wrote the fail-safe](e10-restart-with-no-host.md) **Partly open.**
- [E11: on SIGTERM a gateway exited before it had written the fail-safe](e11-sigterm-before-the-failsafe.md)
- [E22: a gateway whose disk was read-only exited at every start](e22-read-only-disk.md)
- [E23: an old disk brought back the program from before a deploy](e23-old-program-is-back.md)
- [`poletop-edge node --check` passed a file that it could not run](n-check-passes-a-keepers-file.md)
- [One dead link denied an area its permits](n-dead-link-denies-permits.md)
- [Fail-safes that were left out at a stop or a removal, and one that was out of order at a move](n-failsafes-at-a-stop-or-a-move.md)
- [A gateway that had been left with no work wrote the fail-safe of a plan that was long gone](n-idle-gateway-writes-under-an-old-plan.md)
- [A device's last fail-safe was given up within a second](n-last-failsafe-given-up-too-soon.md)
- [One bad folder stopped every gateway of a process](n-one-bad-gateway-folder.md)
- [A gateway waited 4 s for its permit, behind a depot that had been paused](n-permit-waits-for-a-depot-that-was-behind.md) **Open.**
- [A gateway that was down during a deploy never wrote the fail-safe to what that took from it](n-restarted-holder-writes-no-failsafe.md)
- [A `counters` file that could not be written stopped every start](n-unwritable-counters-file.md)
- [An output that was dropped, or declared `hold`, was kept at its fail-safe for ever](n-unwritten-output-is-still-driven.md)
- [A fail-safe for want of a reading skipped catching up](a-failsafe-for-want-of-a-reading-skipped-catching-up.md)
- [With no leader, a link that flapped kept its outputs in fail-safe for ever](a-flapping-link-kept-an-island-in-failsafe.md)
- [A large gateway with long ids never got its permit](a-gateway-with-long-ids-gets-no-permit.md)
- [A holder with a slow disk did not let go](a-holder-with-a-slow-disk-did-not-let-go.md)
- [A view that merged an order with a sensor hid that order](a-merged-view-bounded-no-failsafe.md)
- [A moved device stepped back on an older reading](a-moved-device-steps-back-on-an-older-reading.md)
- [A named device's envelope did not bound its fail-safe](a-named-devices-envelope-did-not-bound-its-failsafe.md)
- [A gateway that returns from a cut closes a tagged switch by the old plan](a-returning-gateway-closes-a-tagged-switch-by-the-old-plan.md)
- [A silent device that left the grid model kept its setpoint](a-silent-device-that-left-the-grid-kept-its-setpoint.md)
- [A tripped inverter gets full power from its new gateway](a-tripped-inverter-gets-full-power-from-its-new-gateway.md)
- [An area that returned from an outage ran under a stop, and closed tagged switches](an-area-that-returned-ran-by-what-it-had.md)
- [A gateway with an empty disk cannot find the hosts that remember it](an-empty-disk-cannot-find-its-hosts.md)
- [An idle request for a permit grew by a byte](an-idle-request-for-a-permit-grew.md)
- [An old disk's fail-safe was written over a later program's value](an-old-disks-debt-was-paid-again.md)
- [An old disk's fail-safe followed a later one, at a device that was leaving](an-old-disks-failsafe-at-a-device-that-is-leaving.md)
- [An old disk's fail-safe was written after later plans](an-old-disks-failsafe-outlived-later-plans.md)
- [An old disk's permit let a gateway write to another's device](an-old-permit-wrote-over-another-gateway.md)
- [A returning gateway set a latch by a plan that it knew to be old](an-old-plan-set-a-latch.md)
- [Any move gave up a removed inverter's fail-safe](any-move-gave-up-a-removed-inverters-failsafe.md)
- [An `--at-least` beats a cap that is combined with a reading](at-least-beats-a-cap-that-is-combined-with-a-reading.md)
- [A gateway aborts when an inverter with two models of measurements wakes](gateway-dies-when-an-inverter-with-two-models-wakes.md)
- [An old disk raises a limit that it can read back](old-disk-raises-a-limit-that-it-can-read-back.md)
- [Removing tens of thousands of devices ended their gateway](removing-many-devices-ended-their-gateway.md)
- [With no leader, a socket client that reconnects gets no fail-safe](socket-client-that-reconnects-gets-no-failsafe-without-a-leader.md)

## States

Mostly in `gateway`.

- [W12: a latch that was reset came back tripped](w12-a-hand-over-was-taken-twice.md)
- [E13: a full disk froze a `kept` state, which was still reported as good](e13-full-disk-freezes-a-kept-state.md)
- [A clean stop lost up to a minute of a `kept` state's rate](n-clean-stop-loses-a-kept-total.md)
- [A deploy that moved a state's range sent its scope to fail-safe for a moment](n-deploy-clamps-a-state.md)
- [An input of the equipment hid a state of the same name](n-input-hides-a-state.md)
- [A `kept` state started afresh when its device moved](n-kept-state-of-a-moved-device.md)
- [A deploy that changed a state's declaration froze it while the old plan served](n-redeclared-state-freezes.md)
- [The keepers never dropped the commands and states of removed devices](n-removed-devices-are-never-forgotten.md)
- [A state that has just jumped waits for calm neighbours](n-state-waits-for-calm-neighbours.md)
- [A busy kept state delays a latch's copy](a-busy-kept-state-delays-a-latchs-copy.md)
- [A clean stop gives the keepers no copy](a-clean-stop-gives-the-keepers-no-copy.md)
- [A dropped state comes back at a gateway that was down](a-dropped-state-comes-back-at-a-gateway-that-was-down.md)
- [A dropped state's copy comes back on an empty disk](a-dropped-states-copy-comes-back-on-an-empty-disk.md)
- [A full disk forgot a trip](a-full-disk-forgot-a-trip.md)
- [A gateway's old or empty disk lifts a tripped latch](a-gateways-old-or-empty-disk-lifts-a-tripped-latch.md)
- [A device that waited for its release stopped the others' latches](a-held-device-stopped-the-others-latches.md)
- [A late restore lifts a latch that a new gateway has tripped](a-late-restore-lifts-a-latch-that-a-new-gateway-has-tripped.md)
- [A released device that was moved back lost its latch](a-released-device-that-is-moved-back-loses-its-latch.md)
- [A restarted gateway's `optional` latch was done without](a-restarted-gateways-optional-latch-is-done-without.md)
- [A row at its start has no copy](a-row-at-its-start-has-no-copy.md)
- [A state that got no commands was reported as a sound reading](a-state-with-no-commands-was-a-sound-reading.md)
- [An old disk beats a copy with the same number](an-old-disk-beats-a-copy-with-the-same-number.md)
- [An old disk's program wipes the copy of a held device](an-old-disks-program-wipes-the-copy-of-a-held-device.md)
- [A gateway wrote over a state file that it could not read, and lifted a latch](an-unreadable-state-was-overwritten.md)
- [Copies make a slow disk miss its second](copies-make-a-slow-disk-miss-its-second.md)
- [Moving a latched device lifted the others' cut](moving-a-latched-device-lifts-the-others-cut.md)
- [Moving a latched device back lifted the others' cut](moving-a-latched-device-back-lifted-the-others-cut.md)

## Timers

Mostly in `gateway` and `compiler`.

- [A timer ended late, because the readings that it had asked for were refused](awaited-readings-were-refused-for-a-standbys-answer.md)
- [W11: `for 2 s` was true after 1.3 s](w11-timer-ends-early.md)
- [W23: a timer counted time over a threshold that had since been raised](w23-timer-counts-time-over-an-old-threshold.md)
- [E20: a deploy that changed a timer wrote the fail-safe to its whole scope](e20-deploy-that-changes-a-timer.md)
- [E21: after an outage, `for 8 s` was true 0.3 s into a new spell](e21-timer-counts-an-outage.md)
- [After a lapse, a cut came back for a moment on the word of a timer that was about to start again](n-doubtful-timer-ends-a-lapse.md)
- [A timer that had ended came true again just after a dip](n-ended-timer-outlives-a-dip.md)
- [A timer missed short dips, and counted time that nobody had seen](n-timer-misses-dips.md) **Partly open.**
- [An area that could send but not receive lifted the cut of its timer](a-deaf-area-lifted-the-cut-of-its-timer.md)
- [A deaf area's timer did without readings that the others had](a-deaf-areas-timer-did-without-living-readings.md)
- [A missed fact restarted timers that did not read it](a-missed-fact-restarted-unrelated-timers.md)
- [A move restarted other devices' ended timers](a-move-restarts-other-devices-ended-timers.md)
- [A gateway that was back from a restart took a timer's end back](a-returning-gateway-took-a-timers-end-back.md)
- [A timer blinks after a cut](a-timer-blinks-after-a-cut.md)
- [A timer missed a dip that two facts made](a-timer-missed-a-dip-that-facts-made.md)
- [An ended timer forgave a real dip](an-ended-timer-forgave-a-real-dip.md)
- [A timer that had ended ran on through a tag that its gateway missed](an-ended-timer-ran-on-through-a-missed-tag.md)
- [Adding a state or an inverter took back a timer that had ended](new-state-or-inverter-takes-back-an-ended-timer.md)
- [A timer on a fact never ended, and lifted a cut](timer-on-a-fact-never-ends.md)
- [A timer goes missing if a deploy comes just after its new atom has begun](timer-goes-missing-at-a-deploy.md)

## `hold` commands

Mostly in `gateway` and `drivers`.

- [W21: a `hold` command to a write-only device was sent twice after a crash or a lost disk](w21-hold-command-sent-twice.md) **Partly open.**
- [W22: a switch that was moved and then replaced missed its command](w22-moved-and-replaced-switch.md)
- [E1: a `hold` output was driven for ever](e01-hold-driven-for-ever.md)
- [E8: a `hold` output was actuated again after a failover or an outage](e08-hold-actuated-again.md) **Partly open.**
- [E14: a second, equal `hold` command was never sent](e14-hold-command-never-sent.md)
- [A command to a write-only switch was lost, in two ways, while the driver asked whether the switch was there](n-command-lost-at-a-knock.md)
- [Editing a device's entry just after a command sent a write-only switch that command again](n-edit-repeats-a-command.md)
- [The Modbus driver sent a `hold` command twice after a lost answer, and for ever after "acknowledge"](n-modbus-command-sent-again.md)
- [An output that a deploy declared `hold` got its old fail-safe](n-output-made-hold.md)
- [A restart left a computed value in force at an output that a deploy had declared `hold`](n-restart-leaves-a-lease-on-a-hold-output.md)
- [A switch that was put back behind another gateway never got its command](n-returned-id-gets-no-command.md)
- [An output that had just been declared `hold` was sent its standing value again](n-a-command-twice-after-a-deploy.md)
- [A dead sensor swallowed the next `hold` command](a-dead-sensor-swallowed-the-next-command.md)
- [A doubt went round a ring of states for ever, and swallowed its commands](a-doubt-went-round-a-ring-of-states-for-ever.md)
- [A latch with two delays repeated its command](a-latch-with-two-delays-repeated-its-command.md)
- [A ramp that a missing reading ran down repeated a `hold` command](a-ramp-that-a-fault-ran-down-repeated-a-command.md)
- [A state that never rested swallowed each `hold` command after a fact](a-running-state-swallowed-commands-after-a-fact.md)
- [A timer that ran only for a fault repeated a `hold` command](a-timer-that-ran-for-a-fault-repeated-a-command.md)
- [A value that returned on calm readings was taken for the old command](a-value-on-calm-readings-was-taken-for-the-old-command.md)
- [An unrelated integrator had a `hold` command repeated](an-unrelated-integrator-had-a-command-repeated.md)
- [An unrelated reading swallowed a `hold` command](an-unrelated-reading-swallowed-a-command.md)
- [A `hold` output stayed unwritten after its client had reconnected](hold-output-stays-unwritten-after-its-client-restarts.md)
- [Two cases in which a `hold` output cannot be both right and spared](two-hold-commands-that-promises-disagree-on.md)

## The stop and overrides

Mostly in `keeper`, `controller` and `gateway`.

- [A lift overtakes a tag that was saved before it](a-lift-overtakes-the-tag-that-was-saved-before-it.md)
- [A lift that a link held back ended a stop that was given meanwhile](a-lift-that-was-held-back-ended-a-later-stop.md)
- [A lift waited behind overrides that were sealed afresh](a-lift-waited-behind-overrides-that-were-sealed-afresh.md)
- [A lifted `--at-least` raised an inverter as the stop ended](a-lifted-at-least-raised-an-inverter.md)
- [A lift that was repeated with its id ended a later stop](a-repeated-lift-ended-a-later-stop.md)
- [A restore that moved a device lifted its override](a-restore-that-moved-a-device-lifted-its-override.md)
- [A restored output did not wait for its override](a-restored-output-did-not-wait-for-its-override.md)
- [A restored stop was listed as in force, though the field had its lift](a-restored-stop-was-listed-though-lifted.md)
- [A stop that was given with no leader was dated by the next](a-stop-with-no-leader-was-misdated.md)
- [A stream of schedules holds a lift back](a-stream-of-schedules-holds-a-lift-back.md)
- [A timed override ended early under a new leader](a-timed-override-ended-early.md)
- [An inverter's timer that could not be switched off undid a stop](a-timer-that-cannot-be-stopped-undid-a-stop.md)
- [A stop was confirmed while the gateway read full power](a-withheld-power-confirmed-a-stop.md)
- [An `--at-least` blames a fact for a value of the grid model](an-at-least-blames-a-fact-for-a-value-of-the-grid-model.md) **Open.**
- [An `--at-least` overtook an earlier `--at-most`](an-at-least-overtook-an-earlier-at-most.md)
- [`--at-least` started a tagged inverter unasked](an-at-least-started-a-tagged-inverter.md)
- [An old disk brings a lifted override back](an-old-disk-brings-a-lifted-override-back.md)
- [Restarted hosts keep an override with two bounds from a gateway](restarted-hosts-keep-an-override-from-a-gateway.md)
- [An override actuated a value again](an-override-actuated-a-value-again.md)
- [A bus that joins an override is raised first](bus-that-joins-an-override-is-raised-first.md)
- [An earlier lift ended a later stop, and the lift of one row ended others](earlier-lift-ends-a-later-stop.md)
- [A joining bus takes an at-least before the at-most](joining-bus-takes-an-at-least-before-the-at-most.md)
- [A lifted stop came back with a gateway that had been off](lifted-stop-comes-back.md)
- [A stop that was sent again after its lift was called saved, with no warning](lifted-stop-is-called-saved-when-sent-again.md)
- [A gateway dropped lost overrides beyond the first 256 in silence](lost-overrides-beyond-256-were-dropped.md)
- [An old disk undid a stop at a limit that was dropped or declared `hold`](old-disk-undoes-a-stop-at-a-dropped-limit.md)
- [One missed read let a gateway with an old disk undo a stop](one-missed-read-undoes-a-stop.md)
- [One wild reading of power lets a later stop be confirmed at 4 kW](one-wild-power-reading-confirms-every-later-stop.md)
- [An override sent an unchanged value as a new one](override-actuates-a-value-that-is-in-force.md)
- [An override was confirmed by devices outside its bounds](override-confirmed-by-devices-outside-its-bounds.md)
- [An override on a feeder covered none of its inverters](override-on-a-feeder-misses-its-inverters.md)
- [Overrides filled the keepers' memory, and then not even a lift was saved](overrides-filled-the-keepers-memory.md)
- [Overrides that ended together stayed in force](overrides-that-end-together-stay-in-force.md)
- [Overrides that gain devices fill the keepers' memory](overrides-that-gain-devices-fill-the-keepers-memory.md)
- [Overrides were called current though the grid could not be read](overrides-were-called-current-with-no-grid.md)
- [A removed inverter was raised during a stop](removed-inverter-raised-during-a-stop.md)
- [A restored stop is shown as on, and every gateway ignores it](restored-stop-is-shown-as-on-and-ignored.md)
- [A gateway that returns from a cut goes below a saved `--at-least`](returning-gateway-goes-below-an-at-least.md)
- [A gateway that returned from a cut raised its inverters under a stop](returning-gateway-raises-its-inverters-under-a-stop.md)
- [The stop was confirmed by devices that had ignored it](stop-confirmed-by-devices-that-ignored-it.md)
- [A stop was called saved because another operator had used its id](stop-is-called-saved-for-another-operators-id.md)
- [The stop was confirmed between two readings of full power](stop-is-confirmed-between-two-readings.md)
- [The stop missed a limit that was left unwritten](stop-misses-a-limit-that-was-left-unwritten.md)
- [The stop waited behind overrides that were sealed afresh](stop-waits-behind-overrides-that-are-sealed-afresh.md)
- [A tagged inverter that joins an `--at-least` is started](tagged-inverter-that-joins-an-at-least-is-started.md)
- [The stop missed a dropped `limit` once its gateway had restarted](the-stop-missed-a-dropped-limit-after-a-restart.md)
- [A stop that was not confirmed exited with 0](unconfirmed-stop-exits-with-0.md)

## Schedules

Mostly in `schedule`, `keeper` and `gateway`.

- [A day always had 24 hours](a-day-always-had-24-hours.md)
- [A gateway that could not hear fed its replaced rows to the others](a-deaf-gateway-fed-a-replaced-schedule.md)
- [A deleted tag overtakes a lower schedule](a-deleted-tag-overtakes-a-lower-schedule.md)
- [A deploy voided a schedule's rows to come](a-deploy-voided-rows-to-come.md)
- [A fail-safe lagged its schedule during a deploy](a-failsafe-lagged-its-rows-during-a-deploy.md)
- [A fail-safe raised an inverter above its envelope](a-failsafe-raised-an-inverter-above-its-envelope.md)
- [A fail-safe was written before its rows came](a-failsafe-was-written-before-its-rows-came.md)
- [A lost schedule went unnoticed once the controllers had restarted](a-lost-schedule-goes-unnoticed-once-controllers-restart.md)
- [A malformed timetable was read as empty](a-malformed-timetable-was-read-as-empty.md)
- [A move overfilled a gateway's schedules](a-move-overfilled-a-gateways-schedules.md)
- [A moved device was read before its rows came](a-moved-device-was-read-before-its-rows-came.md)
- [A row could not end as the clocks went forward](a-row-could-not-end-as-the-clocks-went-forward.md)
- [An open quote swallowed a schedule's rows](an-open-quote-swallowed-a-schedules-rows.md)
- [Another gateway's replaced schedule was followed](another-gateways-replaced-schedule-was-followed.md)
- [Dates with dots ignored `--dates`](dotted-dates-ignored-their-order.md)
- [`--each 1d` ignored a zone in brackets](each-day-ignored-a-zone-in-brackets.md)
- [An inverter that is moved after a restore runs with no envelope](inverter-moved-after-a-restore-runs-with-no-envelope.md)
- [A later schedule overtakes a tag after a cut](later-schedule-overtakes-a-tag-after-a-cut.md)
- [A later schedule overtakes the stop after a cut](later-schedule-overtakes-the-stop-after-a-cut.md)
- [Listing a long schedule aborted one leader after another](listing-a-long-schedule-aborted-the-leader.md)
- [One schedule within the limit of a save aborted one leader after another](one-schedule-aborted-each-leader.md)
- [A gateway that returned gave the rules the replaced rows of a schedule](returning-gateway-gives-replaced-rows.md)
- [Rows that were saved for a shadow lost the column that it added](rows-for-a-shadow-lost-its-column.md)
- [Rows of a lost save could not be seen or cleared](rows-of-a-lost-save-could-not-be-seen-or-cleared.md)
- [Rows that ended at :59 left gaps](rows-that-ended-at-59-left-gaps.md)
- [A schedule whose days ended at 23:59 was saved with gaps](schedule-whose-days-end-at-2359-had-gaps.md)
- [A schedule's column of times of day was ignored](schedules-column-of-times-was-ignored.md)
- [A span of hours in a schedule was read as an offset](span-of-hours-was-read-as-an-offset.md)
- [Two lost disks lost a save of a schedule unnoticed](two-lost-disks-lose-a-schedule-unnoticed.md)
- [A gateway that distrusted its clock ignored its schedules in silence](untrusted-clock-is-silent.md)
- [`UTC+10` was ten hours behind](utc-plus-ten-was-behind.md)
- [A withdrawal that a gateway lacks is not named](withdrawal-that-a-gateway-lacks-is-not-named.md)

## Drivers and `probe`

Mostly in `drivers`.

- [W3: a frame of zeros was read as 0 pu, and lifted a curtailment](w03-frame-of-zeros.md)
- [W4: a high phase was never seen](w04-highest-phase.md)
- [W5: slow devices kept failing safe](w05-slow-devices.md)
- [W6: a write-only limit was not sent again after its device rebooted](w06-write-only-limit-is-lost-at-a-reboot.md)
- [W14: a held inverter was reported as unlimited, and leftover delays were kept](w14-a-switch-that-reads-zero-and-leftover-delays.md)
- [W18: a slow inverter was at full power while its limit was switched on](w18-slow-inverter-at-full-power.md)
- [W19: equipment that was removed while its gateway was down kept its setpoint](w19-removed-while-its-gateway-was-down.md)
- [W20: a fail-safe waited for a device that answered again, and a serial line could mislead](w20-surprises-on-a-serial-line.md) **Partly open.**
- [E9: a device whose measurement failed was never written its fail-safe](e09-bad-reading-blocks-the-failsafe.md)
- [E12: a late Modbus RTU answer was taken for the next](e12-late-serial-answer.md)
- [E15: a device that refused a value kept the one before for ever](e15-refused-value.md)
- [E16: equipment that was taken out of the file kept its setpoint](e16-removed-equipment.md)
- [E17: silent units on a line held up a healthy one's fail-safe](e17-silent-neighbours.md)
- [E18: the reversion timer did not follow the lease](e18-reversion-timer.md) **Partly open.**
- [E19: an inverter that answered before it was ready was never written again](e19-rating-read-once.md)
- [A `hold` command to a SunSpec inverter that answers "acknowledge" was left half written](n-acknowledged-step-stalls-a-command.md)
- [One "busy" answer let a SunSpec inverter's setpoint outlast its lease](n-busy-answer-lengthens-the-timer.md) **Partly open.**
- [After a silence, an inverter on a serial line waits 4 s for its fail-safe](n-failsafe-waits-after-a-silence.md)
- [With `steady_ms`, a device that had long been frozen gave fresh readings at each start of its gateway](n-frozen-device-fresh-after-a-start.md)
- [A register map dated a frozen value as fresh](n-frozen-value-dated-as-fresh.md)
- [Model 704: a refused reversion point blocked the fail-safe, and `VarSet` had no bound](n-model-704-refusals.md)
- [Every new plan told the socket's clients that each unchanged setpoint was new](n-new-revision-counts-as-an-actuation.md)
- [One "busy" answer gave a SunSpec inverter wrong setpoints for 10 s](n-refused-setting-rescales-setpoints.md)
- [A repeated serial answer that arrived together with the next was taken for it](n-repeat-that-arrives-with-the-next-answer.md) **Partly open.**
- [An inverter that rounds its limit flapped to its fail-safe for ever](n-rounding-inverter-flaps.md)
- [One silent inverter behind a bridge sent its healthy neighbour to fail-safe every 3 s](n-silent-unit-starves-its-neighbours.md) **Partly open.**
- [Some inverters stayed at full power, with no limit and no fail-safe](n-slow-inverter-never-switched-on.md)
- [A frozen device's old value passed for fresh if it came back in the middle of a poll](n-thaw-in-the-middle-of-a-poll.md)
- [A limit that could no longer be read was reported as fresh](n-unread-limit-reported-as-fresh.md)
- [A repeated serial answer was misread where two registers had been equal](a-repeat-between-equal-registers.md)
- [D1 to D6 and D9: ordinary inverters, meters and masters were refused](d-ordinary-equipment.md)
- [A removed inverter's late fail-safe landed on its replacement](a-late-failsafe-landed-on-a-replacement.md)
- [A limit was shown as in force, though its socket client read back another](a-limit-that-its-client-read-back-otherwise.md)
- [A phase that was lost before its gateway started was ignored](a-phase-lost-before-the-start-was-ignored.md)
- [Model 702's rating hid model 121's maximum power](a-rating-hid-the-older-models-maximum.md)
- [A switch that never closed was shown as closed](a-switch-that-never-closed-was-shown-as-closed.md)
- [An adapter's echo was taken for the device's answer](adapters-echo-taken-for-an-answer.md)
- [A switch that had opened by itself was shown as closed](an-open-switch-was-shown-as-closed.md)
- [A model 704 that was always busy kept a working model 123 from being used](busy-model-704-blocks-model-123.md)
- [A device that rounds is said to be in fail-safe, and its command is written without end](device-that-rounds-is-called-failsafe-and-rewritten.md)
- [A fail-safe that was left in model 123 holds an inverter at 0](limit-left-in-model-123-holds-the-inverter-at-zero.md)
- [A limit that always reads 0 was not sent the stop](limit-that-reads-zero-is-not-sent-the-stop.md)
- [One refused register takes away the input beside it](one-refused-register-takes-its-neighbours-input.md)
- [A probe disturbed the gateway on its serial port](probe-disturbs-a-serial-gateway.md)
- [`probe --try-limit` says that a slow inverter does not hold a limit that it holds](probe-fails-a-slow-inverter-that-obeys.md)
- [`probe --try-limit` does not put back the settings of an inverter that answers "busy"](probe-leaves-a-busy-inverters-settings-changed.md)
- [`probe --try-limit` passes an inverter that ignores its limit](probe-passes-an-inverter-that-ignores-its-limit.md)
- [A probe's trial lifted a standing limit](probe-trial-lifts-a-standing-limit.md)
- [A reading that equals its map's `max` can be dropped](reading-at-a-maps-max-is-dropped.md)
- [A register map rounded a value to beyond its override](register-map-rounds-beyond-an-override.md)
- [A removed entry's fail-safe landed on the new inverter at its address](removed-entrys-failsafe-lands-on-a-new-inverter.md)
- [Removed equipment stayed in its gateway's file](removed-equipment-stayed-in-its-gateways-file.md)
- [A second offer of a device ends its first outputs in silence](second-offer-silently-ends-the-first.md)
- [A serial port that has two names in `gateway.toml` locks the gateway out of some inverters](serial-port-under-two-names-locks-its-gateway-out.md)
- [What no driver can do for slow, frozen or disobedient equipment](slow-frozen-and-disobedient-equipment.md)
- [A socket client's value that was read back once was never judged](socket-value-that-was-read-back-once-was-never-judged.md)
- [The stop sent an inverter that refuses 0% to full power](stop-sent-an-inverter-that-refuses-zero-to-full-power.md)
- [The stop raises an inverter that refuses 0% as a failure](stop-raises-an-inverter-that-refuses-zero-as-a-failure.md)
- [The stop was confirmed by a logger that had lost its inverter](stop-was-confirmed-by-a-frozen-logger.md)
- [Two `[[modbus]]` entries with one address write its register in turn](two-entries-write-one-register-in-turn.md)
- [Two sensors of one bus take turns as its reading](two-sensors-of-one-bus-take-turns.md)
- [A value beyond a register map's `min` was shown as in force](value-beyond-a-maps-min-was-shown-as-in-force.md)
- [A setpoint that does not fit its register is shown as in force](value-beyond-its-register-is-shown-as-written.md)
- [Vars were cut to the limit on watts, and shown as written](vars-are-cut-to-the-limit-on-watts.md)

## Saving, elections and the archive

Mostly in `keeper`.

- [S1: retired keepers' new boards founded a second cluster](s01-retired-keepers-found-a-second-cluster.md)
- [S4: a change that was refused took effect](s04-refused-change-takes-effect.md)
- [S6: a keeper with no archive was shown as sound](s06-following-with-no-archive.md)
- [S8: revoking a keeper that still had its seat ended saves for good](s08-revoking-a-seated-keeper.md)
- [S9: while a seat changed hands, one lost answer ended saves for good](s09-leaving-keeper-stalls-saves.md)
- [S10: facts were saved that no keeper could compile after a restart](s10-saved-facts-that-no-keeper-can-compile.md)
- [S11: keepers that restarted across one dead link never saved again](s11-keepers-across-a-dead-link.md)
- [S12: a founder that could not win held saves up for 20 s](s12-doomed-founder.md)
- [S15: an archive that was damaged while its keeper ran](s15-archive-damaged-while-running.md)
- [One absent successor kept every other seat from moving](n-absent-successor-blocks-every-seat.md)
- [Keepers whose disks were all empty called a deploy saved before they heard of the loss](n-empty-keepers-save-a-deploy-at-once.md)
- [A keeper that restarted while seats were changing hands never rejoined](n-keeper-never-rejoins.md)
- [A follower's alarms reached nobody, and a ninth alarm cleared the first](n-keepers-alarms-are-hidden.md)
- [A promotion that was in force was called refused when it was repeated](n-repeated-promotion-is-refused.md)
- [Replacing every keeper lost the older history, and an old id was applied again](n-replace-loses-the-archive.md)
- [A saved change exited as refused](n-saved-exits-as-refused.md)
- [Two seats moved at once, and left one copy of the archive](n-two-seats-move-at-once.md)
- [A founder waited up to 9 s for a pledge that an old disk had forgotten](n-founder-waits-for-a-forgotten-pledge.md)
- [A leader whose successor was down gave no permits, and could not see the grid](a-replaced-leader-gave-no-permits.md)
- [A save that freed room elsewhere skipped the limit](a-save-that-freed-room-skipped-the-limit.md)
- [A second cluster took a keeper, or the only word of some changes, with it](a-second-cluster-took-set-aside-changes-with-it.md)
- [A keeper's second failure to compile hid behind its first](a-second-failure-to-compile-raised-no-new-alarm.md)
- [A viewer that read no answers filled the leader's memory](a-viewer-that-did-not-read-filled-the-leader.md)
- [Two losses that the keepers cannot see](losses-that-the-keepers-cannot-see.md)
- [One spare's log replaced that of two sound keepers](one-spares-log-replaced-a-majoritys.md)
- [Two keepers won elections in quick succession](two-keepers-won-elections-in-quick-succession.md)
- [A new leader proved twice that it led](a-new-leader-proved-itself-twice.md)

## Facts, deploys and their guards

Mostly in `keeper` and `operator`.

- [W8: a rollback lifted an operator's tag](w08-a-rollback-lifted-a-tag.md)
- [W9: one administrator's deploy undid another's](w09-one-deploy-undid-another.md)
- [W10: a delete took a row that was not shown](w10-rows-lie-in-layers.md)
- [S2: a delete was saved, and the row stayed](s02-delete-is-saved-and-the-row-stays.md)
- [S3: a deleted row was back after a rollback](s03-deleted-row-is-back.md)
- [S5: a timed fact never ended after one failed compile](s05-fact-never-ends.md)
- [Deleting one waiting row deleted others](n-delete-of-a-waiting-row-takes-others.md)
- [An output that moved to another table needed no `--leave`](n-output-on-another-table.md)
- [A deploy that shut a whole feeder asked nothing, if that feeder was not heard](n-preview-of-an-unheard-site.md)
- [Three kinds of deploy cut every inverter, and the preview said that nothing would move](n-preview-passes-large-effects.md)
- [A preview missed an effect that came through a state](n-preview-through-a-state.md)
- [A rollback returned to a revoked gateway unasked](n-rollback-to-a-revoked-gateway.md)
- [A waiting row with a number in its key could not be deleted](n-shelved-row-cannot-be-deleted.md)
- [A capital M meant months](a-capital-m-meant-months.md)
- [A delete of no row said only that it was saved](a-delete-of-no-row-said-only-saved.md)
- [A deploy stranded a covered row](a-deploy-stranded-a-covered-row.md)
- [A deploy that changed only a header was saved, and took no effect](a-deploy-that-changed-only-a-header-took-no-effect.md)
- [A `grid put` of a fact's row that had been deleted did nothing](a-grid-put-of-a-deleted-row-did-nothing.md)
- [A large patch has a rollback lose a `grid put`](a-large-patch-has-a-rollback-lose-a-grid-put.md)
- [`put` said only "Saved" of a tag that an area could not get](a-put-said-only-saved.md)
- [A narrowed rule drops a row's effect unasked](a-narrowed-rule-drops-a-rows-effect-unasked.md)
- [A patch was known only by its whole row](a-patch-was-known-only-by-its-whole-row.md)
- [A program with another key forgets a `grid put`](a-program-with-another-key-forgets-a-grid-put.md)
- [A put hid doubtful thousands](a-put-hid-doubtful-thousands.md)
- [A question hid a voided schedule](a-question-hid-a-voided-schedule.md)
- [A rollback kept a cell that was once put](a-rollback-kept-a-cell-that-was-once-put.md)
- [A rollback lost a later patch](a-rollback-lost-a-later-patch.md)
- [A rollback moved a device unasked](a-rollback-moved-a-device-unasked.md)
- [An added row's cells were not guarded](an-added-rows-cells-were-not-guarded.md)
- [An old shadow was promoted unasked](an-old-shadow-was-promoted-unasked.md)
- [Any new model forgot the patches](any-new-model-forgot-the-patches.md)
- [`grid get --replace` leaves a removed file, and the next deploy brings it back](grid-get-leaves-a-removed-file-and-the-next-deploy-brings-it-back.md)
- [Patches used up the deploys that are kept](patches-used-up-the-kept-deploys.md)
- [The keepers forgot patches in four ways](patches-were-forgotten.md)
- [A promotion was previewed on the replaced rows of a schedule](promotion-previewed-on-replaced-rows.md)

## Backups and restores

Mostly in `keeper`.

- [W24: after a restore, changes were called saved and did not take effect](w24-changes-after-a-restore-did-not-take-effect.md) **Partly open.**
- [After a restore, the backup's facts were shown as in force](n-lost-facts-shown-as-in-force.md)
- [Restoring every keeper can silently undo an operator's revocation](n-restore-undoes-a-revocation.md)
- [Restored keepers used a lost revision again, and missed the loss](n-restored-keepers-miss-the-loss.md)
- [Restored keepers used a revision again, and never noticed](n-restored-keepers-reuse-a-revision.md)
- [After a restore, a device that had moved since the backup had two writers](n-two-writers-after-a-restore.md)
- [A backup through a symbolic link replaced the link](a-backup-replaced-its-link.md)
- [After a loss and one deploy, the nightly backup replaced the only whole one](a-backup-replaced-the-only-whole-one.md)
- [A backup could not be restored once half the keepers had new addresses](a-backup-was-refused-once-keepers-had-moved.md)
- [A dropped shadow's rows stop the restore of a large schedule](a-dropped-shadows-rows-stop-the-restore-of-a-large-schedule.md)
- [A former keeper's old log replaced all that was saved since a restore](a-former-keepers-log-replaced-all-since-a-restore.md)
- [A large backup could not be restored](a-large-backup-could-not-be-restored.md)
- [A restore of a large schedule brought withdrawn rows back](a-large-restore-brought-withdrawn-rows-back.md)
- [A restore of a large schedule took later rows from the gateways](a-large-restore-took-later-rows-from-the-gateways.md)
- [A restore took the keepers' own records out of the history](a-restore-dropped-the-keepers-own-records.md)
- [A restore held a device that no lost change had touched](a-restore-held-a-device-that-no-lost-change-touched.md)
- [A restore lifted a tag without asking, though the keepers knew of later revisions](a-restore-lifted-a-lost-tag-unasked.md)
- [A restore put a revocation's void signature back](a-restore-put-a-void-signature-back.md)
- [A restore undid what others saved while it waited for its answer](a-restore-undid-what-was-saved-while-it-asked.md)
- [A second restore left a false gap in the history](a-second-restore-left-a-false-gap.md)
- [A restore left out records in the midst of a backup's history](a-second-restore-left-out-records-in-mid-history.md)
- [A restore after a stopgap deploy dropped the backup's `kept` states and earlier programs](a-stopgap-deploy-cost-the-backups-states.md)
- [An abandoned log's changes were not listed](an-abandoned-logs-changes-were-not-listed.md)
- [A lost change that is saved again after a restore is called saved, and does nothing](change-saved-again-after-a-restore-is-called-saved-and-does-nothing.md)
- [A late restore leaves out the backup's whole history](late-restore-leaves-out-the-backups-whole-history.md)
- [A restore after a stopgap deploy forgets the `grid put`s](restore-after-a-stopgap-deploy-forgets-the-grid-puts.md)
- [A restore asked nothing if only schedules were lost](restore-does-not-ask-about-a-lost-schedule.md)
- [A restore holds a running device for a gateway that is revoked](restore-holds-a-running-device-for-a-revoked-gateway.md)
- [After 256 revocations, one more since the backup has the restore refused](restore-is-refused-once-a-grid-has-had-256-revocations.md)
- [A restore never took effect if only gateways knew of a later revocation](restore-never-takes-effect-if-only-gateways-know-a-later-revocation.md)
- [A backup from the middle of a move lifted a latch](restore-of-a-backup-from-during-a-move-lifts-the-latch.md)
- [With two areas, a restore lifts a lost tag unasked](restore-still-lifts-a-lost-tag-of-another-area-unasked.md)
- [A restore that undid an unfinished move lifted a latch](restore-that-undoes-an-unfinished-move-lifts-the-latch.md)
- [A restore's question hid the tag that it would lift](restores-question-hides-the-tag-that-it-lifts.md)
- [After a restore, a retired controller was listed as held](retired-controller-is-listed-as-held-for-good.md)
- [A revocation after a restore puts a schedule's replaced rows back](revocation-after-a-restore-puts-back-replaced-schedule-rows.md)
- [The right backup's schedules were left out after a wrong one was restored](the-right-backups-schedules-were-left-out.md)
- [An old disk and a former keeper undid a restore that had heard no controller](two-old-disks-undid-a-blind-restore.md)
- [Versions fell after an older backup was restored](versions-fell-after-an-older-backup.md)
- [After two restores, a rollback gave an older program than the one named](rollback-between-two-restores-gave-an-older-program.md)

## Upgrades

Mostly in `earlier`.

- [W25: a store of another format was taken for a damaged one, and destroyed](w25-a-store-of-another-format-was-destroyed.md)
- [Two builds that could not understand each other had the same protocol number](n-protocol-not-raised.md)
- [An upgrade left the grid in fail-safe](n-upgrade-keeps-old-plans.md)
- [A new field shut out the last release's state](a-new-field-shut-out-the-last-releases-state.md)
- [After an upgrade the keepers could not read their grid, and nothing could replace it](an-upgrade-could-not-read-a-stored-grid.md)
- [The upgrade from 88f3375 took a saved row out of force](an-upgrade-took-a-saved-row-out-of-force.md)
- [After going back a release, archived changes had no line, and were later called saved](archived-changes-were-not-set-aside.md)
- [Going back a release after a move lifts the moved device's latch](going-back-after-a-move-lifts-the-moved-devices-latch.md)
- [Going back a release lost a trip at a moved device's new gateway](going-back-loses-a-trip-at-the-new-gateway.md)
- [Going back to 88f3375 lifted every `kept` latch](going-back-to-88f3375-lifts-every-kept-latch.md)
- [A historian that was upgraded first raised no alarm about the grid](historian-upgraded-first-is-blind.md)
- [A keeper that was down hid what going back had set aside](keeper-that-was-down-hides-what-going-back-set-aside.md)
- [Timed rows that ended under the earlier release left gateways in fail-safe](rows-that-ended-while-gone-back-left-gateways-in-failsafe.md)
- [Saves that were made after going back a release vanished if one keeper had missed them](saves-under-the-earlier-release-vanished.md)
- [After the upgrade, a second `grid put` forgets the first](upgrade-has-a-second-grid-put-forget-the-first.md)
- [The upgrade replayed a restore with another meaning](upgrade-replays-a-restore-and-replaces-a-saved-row.md)

## Keys, thieves and floods

Mostly in `trust`, `protocol` and `keeper`.

- [S7: a revoked substation answered "saved"](s07-revoked-substation-answers-saved.md)
- [S16: a lost revocation of a retired board could not be repeated](s16-lost-revocation.md)
- [C5: after 250 revocations, the next stranded gateways on lossy links](c05-many-revocations-strand-gateways.md)
- [B2: one request of 32 MiB ended each keeper's controller](b02-one-request-kills-a-controller.md)
- [B3: one gateway's key could use up its area's controllers](b03-one-key-uses-up-a-controller.md)
- [B4: a thief's assignment or slice outlived its revocation](b04-thiefs-work-outlives-its-revocation.md)
- [B5: a thief's slice could stop a controller at every start](b05-stored-slice-stops-every-start.md)
- [B6: a revoked administrator, with a pole's key, could cut a gateway off for good](b06-revoked-administrator-cuts-a-gateway-off.md)
- [B7: an operator held off their own revocation](b07-operator-holds-off-own-revocation.md)
- [B10: one message took 136 MB](b10-one-message-takes-136-megabytes.md)
- [B11: forged answers to a call took a whole core](b11-forged-replies.md)
- [B15: many input names aborted a gateway](b15-many-input-names.md)
- [B17: two plans could have one name](b17-two-plans-with-one-name.md)
- [B18: a replaced keeper went on serving, even to an operator revoked later](b18-replaced-keeper-serves-a-revoked-operator.md)
- [Revoking a name that no gateway has passed in silence](n-revoking-a-row-behind-another-gateway.md)
- [Revoking an area's last controller passed in silence](n-revoking-the-last-host.md)
- [The revocation of an area's only depot never reached the area](n-revoking-the-only-depot.md)
- [A thief's stamp on a `hold` command made every later record lose](n-thiefs-stamp-outlives-it.md)
- [A stop's reason forged a line in another operator's terminal](a-reason-forged-a-line.md)
- [A thief's override outlives its revocation, after a loss of log](a-thiefs-override-outlives-its-revocation-after-a-loss.md)
- [An operator's revocation did not come back through the gateways](an-operators-revocation-did-not-come-back-through-gateways.md)
- [A flood of calls kept new sessions out](flood-of-calls-keeps-new-sessions-out.md)
- [The console's login link was in the browser's arguments](login-link-is-in-the-browsers-arguments.md)
- [`rotate retire --operator` cuts a keeper off with no check](retire-with-operator-cuts-a-keeper-off-unchecked.md)
- [Retiring keys dropped an override that the keepers had lost](retiring-keys-dropped-a-lost-override.md)
- [A revoked operator could pose as the historian](revoked-operator-poses-as-the-historian.md)
- [Signing an old request revives a retired key](signing-an-old-request-revives-a-retired-key.md)

## The language and the compiler

Mostly in `language`, `reference` and `compiler`.

- [W16 and D7: a column or a file was ignored for its spelling, and spreadsheets' files were refused](w16-a-column-or-file-was-ignored.md)
- [B1: nested division hung every host and keeper](b01-nested-division.md)
- [B13: a recursion with values was said to fit, and swamped its board](b13-recursion-with-values.md)
- [B14: a grid-wide rank deployed, and then nothing answered `sites`, `watch` or `why`](b14-rank-blinds-every-view.md)
- [B16: `eval` took all memory, and `check` overflowed its stack](b16-eval-and-check-without-limits.md)
- [A case passed with a misspelt file](a-case-passed-with-a-misspelt-file.md)
- [A long chain of views took minutes to place](a-long-chain-of-views-took-minutes-to-place.md)
- [An unfolding's fault refused a program that had been saved](an-unfoldings-fault-refused-a-saved-program.md)
- [`explain` ignored the loss](explain-ignored-the-loss.md)
- [Nothing warned that a tag lets go](nothing-warned-that-a-tag-lets-go.md)
- [Three limits were not where the manual has them](three-limits-were-not-where-the-manual-has-them.md)
- [`explain` leaves out the proofs of order](explain-leaves-out-the-proofs-of-order.md)

## `init` and `import`

Mostly in `setup`.

- [W15 and D8: an import put rooftops on the 115 kV bus, or had wrong impedances, and exited with 0](w15-imports-with-wrong-impedances.md)
- [S13: `init`, run again, spoiled operators' profiles](s13-init-spoils-profiles.md)
- [S14: `init`, run again, deleted a `voltage_for` that was set by hand](s14-init-drops-voltage-for.md)
- [B19: gateways that were named after their poles stopped control](b19-gateways-named-after-poles.md)
- [B20: `import` took a wrong base voltage, and left things out with no warning](b20-import-base-voltage.md)
- [`init` dropped what was set by hand when a device moved to another gateway](n-init-drops-settings-in-a-move.md)
- [`init` left a moved device in the file of a gateway that had lost its last row](n-init-leaves-a-device-at-a-dropped-gateway.md)
- [`init` seemed to take a role away](n-init-seems-to-demote.md)
- [`init`, run again on a grid with no addresses, pointed everything at loopback](n-init-without-addresses.md)
- [An `init` that stopped at a mistake lost a moved device's settings](a-failed-init-lost-settings.md)
- [The manual's install command, given twice, ran two copies of a gateway](a-second-install-ran-two-copies-of-a-gateway.md)
- [`init` leaves a returning board its retired key](init-hands-a-returning-board-a-retired-key.md)

## `status`, `sites`, `watch` and `why`

Mostly in `inspect`.

- [B12: a viewer who asked `why` caused fail-safes](b12-asking-why-causes-failsafes.md)
- [R2: the historian, SCADA and the console stayed with a keeper that was cut off](r02-clients-stay-with-a-cut-off-keeper.md)
- [R5: `watch` showed a doubtful row as sound](r05-watch-shows-a-doubtful-row-as-sound.md)
- [A site that was cut off from the keepers was never overdue](n-cut-off-site-is-not-overdue.md)
- [A large gateway on a slow link was shown as silent](n-large-gateway-shown-in-failsafe.md)
- [A reading that was out of its range was shown as sound](n-out-of-range-reading-shown-as-sound.md)
- [`status` and `sites` stated a fail-safe that they only presumed](n-presumed-counted-as-failsafe.md)
- [`watch` took an inverter's reading for that of a bus with the same id](n-same-id-in-two-tables.md)
- [A change that was never saved was shown as current, and hid an over-voltage](n-unsaved-change-is-shown.md)
- [A site that its home was computing was shown as unheld](a-site-at-home-is-shown-as-unheld.md)
- [A tagged inverter was said not to exist](a-tagged-inverter-was-said-not-to-exist.md)
- [A dead pole was shown nowhere, and an alarm named a living one](dead-pole-is-shown-nowhere.md)
- [A dead gateway's dropped output was shown at its fail-safe, as sound](dropped-limit-of-a-dead-gateway-was-shown-as-sound.md)
- [A gateway's full disk was shown nowhere in the control room](full-disk-of-a-gateway-is-shown-nowhere.md)
- [An inverter over its limit is said to be in fail-safe](inverter-over-its-limit-is-called-failsafe.md)
- [Living meters whose gateways had no work were left out of totals and previews](living-meters-with-no-work-were-left-out.md)
- [`status` did not count the devices that lacked a schedule or a stop](status-did-not-count-a-lacking-schedule-or-stop.md)
- [The history lacked a saved stop while a deploy compiled](the-history-lacked-a-saved-stop.md)
- [An inverter that could not be written was said to be in fail-safe](unwritten-called-failsafe.md)
- [`watch` showed a fail-safe that was not in the device](watch-shows-a-failsafe-that-is-not-in-the-device.md)
- [After a lift, `watch` showed 0 for a dropped limit that was at its fail-safe](watch-was-wrong-after-a-lift.md)
- [`why` asked a gateway through a host that could not reach it](why-asked-through-a-host-that-could-not-reach.md)
- [A `hold` command that was withheld was reported as the one before](withheld-hold-command-reported-as-the-old-one.md)
- [`why` gave a slow meter's reading as young](why-gave-a-held-readings-date.md)

## History, reports and alarms

Mostly in `historian`.

- [B8: the historian forgot who was revoked when it restarted](b08-historian-forgets-who-is-revoked.md)
- [B9: a gateway could falsify any customer's history](b09-gateway-falsifies-any-history.md)
- [R3: a voltage alarm cleared when its sensor died](r03-alarm-clears-when-its-sensor-dies.md)
- [R7: `why --at` blamed a healthy sensor, and answered for a time when the gateway was dead](r07-past-why-blames-a-healthy-sensor.md)
- [R8: a dropped output was recorded as a fail-safe for ever](r08-dropped-output-recorded-as-failsafe.md)
- [R9: `report` hid customers with no record](r09-report-hides-customers.md)
- [Every alarm was cleared when the only keeper in reach had an empty disk](n-alarms-clear-beside-an-empty-keeper.md)
- [No alarm for a voltage or a power that the program did not declare](n-alarms-need-declared-inputs.md)
- [One damaged file stopped the historian, or silently lost history or alarms](n-damage-to-the-historians-other-files.md)
- [A damaged file of the history stopped reports, or falsified them](n-damaged-history-files.md)
- [A voltage beyond the program's declared range raised no alarm](n-far-out-voltage-raises-no-alarm.md)
- [Three more faults that the fixes of R2, B9 and R9 brought](n-followers-and-unseen-moves.md)
- [A gateway's alarm cleared when it moved, and one that died with its pole was said to answer](n-gateway-alarms-follow-the-site.md)
- [A gateway that died together with its pole raised no alarm](n-gateway-lost-with-its-pole.md)
- [The historian was slow to catch up, and stored nothing until it had](n-historian-slow-to-catch-up.md) **Partly open.**
- [A step of the historian's calendar cleared an alarm, held one back, or deleted the history](n-historians-calendar-steps.md)
- [A change of gateway while the historian was down lost energy, or counted it twice](n-history-across-a-change-of-gateway.md)
- [A keeper whose calendar was up to 10 s ahead shifted all of the history by as much](n-keepers-calendar-shifts-the-history.md)
- [A large gateway on a narrow link was never recorded, and was reported dead](n-large-gateway-on-a-narrow-link.md) **Partly open.**
- [Minutes that were fetched late were recorded with a later grid model](n-past-is-recorded-with-a-later-grid.md)
- [`why --at` blamed a rule of a program that had not reached the device](n-past-why-names-a-program-that-never-arrived.md)
- [`why --at` blamed a curtailment on the rule that had lifted it](n-past-why-names-the-wrong-rule.md)
- [The historian stored some periods twice, and so counted their energy twice](n-period-stored-twice.md)
- [Three faults that the fixes of R2, R3 and R6 brought](n-regressions-in-the-control-room.md)
- [Reports lost energy and fail-safe time, and counted meters as customers](n-report-of-meters-and-columns.md)
- [`report` counted an unknown loss as none](n-report-takes-an-unknown-loss-for-none.md)
- [A large gateway's history was never recorded while anyone watched it](n-watched-gateway-has-no-history.md)
- [A gateway's restart lost the history that had not been fetched](a-gateways-restart-lost-unfetched-history.md)
- [The historian lost a period if its calendar was set back in a round, and it then crashed](a-period-was-lost-after-the-calendar-was-set-back.md)
- [An alarm cleared just as its optional reading was lost](alarm-clears-as-its-sensor-falls-silent.md)
- [The alarm that no keeper leads took 34 s](alarm-that-no-keeper-leads-is-late.md)
- [Alarms were lost at a restart on a full disk](alarms-are-lost-at-a-restart-on-a-full-disk.md)
- [The alert `KeeperAlarm` missed an alarm at a start](alert-misses-alarm-at-start.md)
- [An id became a formula in `report --csv`](an-id-became-a-formula.md)
- [If `voltage` is declared for inverters, a bus over its ceiling raises no alarm](bus-meter-raises-no-alarm-if-voltage-is-an-inverters.md)
- [A space before a number makes the historian ignore a ceiling](ceiling-with-a-space-raises-no-alarm.md)
- [`why --at` blamed the rules for a stop](history-blames-the-rules-for-a-stop.md)
- [`why --at` blamed a sensor that was well at the time](history-blames-the-wrong-sensor.md)
- [The history hid an override behind a fail-safe](history-hid-an-override-behind-a-failsafe.md)
- [`why --at` blamed a controller for a schedule's gap, and a voltage for a cap](history-named-the-wrong-cause.md)
- [A new inverter's history was lost while no keeper led](history-of-a-new-inverter-is-lost-with-no-leader.md)
- [The history had an unreachable inverter at 0](history-says-an-unreachable-inverter-was-at-zero.md)
- [Idle connections to its metrics port stopped the historian](idle-connections-stopped-the-historian.md)
- [A meter that no rule reads raises a lasting alarm that its history is not fetched](meter-that-no-rule-reads-raises-a-lasting-alarm.md)
- [If `power` is declared for meters, an inverter over its limit raises no alarm](no-alarm-for-a-disobedient-inverter-if-power-is-a-meters.md)
- [No alarm about the grid was raised while no keeper led](no-alarm-is-raised-while-no-keeper-leads.md)
- [With 80 `alarm` views, one dead gateway leaves a healthy bus's alarms unraised](one-dead-gateway-blinds-a-historian-with-many-alarm-views.md)
- [An over-voltage of 40 s raised no alarm](over-voltage-of-40-seconds-raises-no-alarm.md)
- [A removed inverter's last energy was under no feeder](removed-inverter-loses-its-feeder-in-the-report.md)
- [`report` counts the energy of a power that is outside its declared range](report-counts-a-power-that-is-out-of-range.md)
- [Silence cleared the alarm of an inverter that could not be written](silence-clears-the-alarm-of-an-unwritten-inverter.md)
- [The historian took UTC in silence](the-historian-took-utc-in-silence.md)
- [Two patches of the grid model hid each other from the historian](two-patches-hid-each-other-from-the-historian.md)
- [An under-voltage alarm clears when its meter stops giving `lowest_pu`](under-voltage-clears-when-its-phase-is-no-longer-read.md)
- [`why --at` drops the offset of a time of day](why-at-ignores-the-offset-of-a-time-of-day.md)
- [`why --at` showed the minute before, until the right one was collected](why-at-showed-the-minute-before.md)

## The console

Mostly in `console`.

- [W17: notes that were dropped, and figures that were not known](w17-the-console-showed-what-it-did-not-know.md)
- [The console did not mark a feeder whose inverter's power was missing](n-console-misses-a-missing-power.md)
- [A patch of the grid model was said to overtake the console's draft](a-patch-was-said-to-overtake-a-draft.md)
- [One key acknowledged every alarm](console-acknowledges-every-alarm-at-one-key.md)
- [The console's count of confirmations looked live](console-count-of-confirmations-has-no-date.md)
- [The console counted unheard inverters as free](console-counts-unheard-inverters-as-free.md)
- [The console's Deploy stayed disabled after an outage](console-deploy-stays-disabled.md)
- [The console destroyed a draft](console-destroys-a-draft.md)
- [A draft was said to be overtaken by its own deploy](console-draft-is-overtaken-by-its-own-deploy.md)
- [The console showed a stop 26 s late while the leader was paused](console-hangs-on-a-paused-leader.md)
- [The console hid a refusal](console-hides-a-refusal.md)
- [The console showed 0 inverters on each feeder](console-shows-no-inverters.md)
- [The console gave the rules' values as those in force](console-shows-the-rules-values-as-in-force.md)
- [Rotating keys logged every open console out](rotating-keys-logged-the-console-out.md)
- [The console had no stop once the keepers had lost their disks](the-console-had-no-stop-once-the-keepers-were-empty.md)
- [The console gave an inverter the state of another device with its id](the-console-took-a-capacitor-for-an-inverter.md)
- [The console's stop waited behind reads that hung](the-consoles-stop-waited-behind-reads.md)

## SCADA

Mostly in `scada`.

- [W13: a float with its words swapped was confirmed, and saved as 0](w13-a-swapped-float-was-saved-as-zero.md)
- [R1: SCADA confirmed an "off" that it did not save](r01-scada-confirms-an-unsaved-off.md)
- [R4: Modbus commands were carried out long after their master gave up](r04-late-modbus-commands.md) **Partly open.**
- [R6: SCADA showed an unknown feeder as off and valid](r06-unknown-feeder-is-off-and-valid.md)
- [An outstation that had been paused saved a command long after its master gave up](n-paused-outstation.md)
- [A Modbus master that scanned less than once a minute got only invalid values](n-slow-modbus-master.md)
- [SCADA served 1 kW as valid for a feeder that made 502 kW](n-unanswering-gateway-gives-a-false-total.md)
- [A swapped float that spelt a number in range was saved](a-swapped-float-in-range-was-saved.md)
- [DNP3 events were lost when a link broke with no close](dnp3-events-are-lost-when-a-link-breaks.md)
- [A DNP3 master got no more reports after it reconnected](dnp3-reports-stop-after-a-reconnection.md)
- [A Modbus master that called seldom always read NaN](modbus-master-that-calls-seldom-reads-nothing.md)
- [An off at a paused outstation ended a later stop](off-at-a-paused-outstation-ends-a-later-stop.md)
- [A running outstation never found new keepers](outstation-never-finds-new-keepers.md)
- [An outstation refuses to turn off what its twin has turned on](outstation-refuses-the-off-of-its-twins-on.md)
- [A restart of the outstation lifts a confirmed stop](restart-of-the-outstation-lifts-a-confirmed-stop.md)
- [A DNP3 master was taken for a broken link, and lost events in silence](returning-dnp3-master-loses-events-to-its-twin.md)
- [A SCADA master's off deleted a crew's tag](scada-off-deletes-a-crews-tag.md)
- [A SCADA off lifted the stop that followed it](scada-off-lifts-the-stop-that-followed-it.md)
- [A toggle's on and off erases a crew's row with another value](scada-on-and-off-erases-a-crews-cap.md)
- [A scan after a blackout erased a crew's cap](scada-scan-after-a-blackout-erased-a-crews-cap.md)
- [A scanning master erases a crew's tag, if its toggle has a `column`](scada-scan-of-a-column-erases-a-crews-tag.md)
- [A master that repeated a number on each scan erased a crew's cap](scada-scan-of-a-number-erased-a-crews-cap.md)
- [SCADA showed a lifted stop as on, and confirmed a new one that it never sent](scada-shows-a-lifted-stop-as-on.md)
- [The SCADA stop waited behind another command](scada-stop-waits-behind-another-command.md)
- [A master that wrote off on each scan could never read the stop point](scanned-off-keeps-the-stop-point-invalid.md)
- [A SCADA stop takes effect after its off was confirmed](stop-takes-effect-after-its-off-was-confirmed.md)
- [A scanned off covered a tag that was saved at that very moment](timed-scan-covers-a-crews-tag.md)
- [A toggle took another toggle's row](toggle-takes-another-toggles-row.md)
- [Two DNP3 masters take each other's events](two-dnp3-masters-take-each-others-events.md)

## Tests, checks and the simulated grid

Mostly in `testbed`.

- [T1: `history_and_alarms_come_through_failures` failed more often than it passed](t01-flaky-history-test.md)
- [T2: fault tests had been loosened after they failed](t02-loosened-fault-tests.md)
- [T3: on harsh links, `convergence` asked only that a device be right at two moments](t03-harsh-links-were-let-off.md) *Its known issue is a plain test since twins and activation.*
- [T4: `duplicate` let off every `hold` output](t04-hold-outputs-let-off.md)
- [T5: the fault search avoided what was known to fail](t05-the-search-avoided-faults.md)
- [T6: a void run exited with 0, and states were judged only at the end](t06-void-runs-passed.md)
- [T7: the simulator's tests had perfect links to devices](t07-perfect-links-to-devices.md) *Its known issue is a plain test since twins and activation.*
- [T8: planted bugs no longer applied, and two seeds failed by the rig's own fault](t08-planted-bugs.md) **Partly open.**
- [T9: the README claimed more than was so](t09-claims.md)
- [B16: `sim` spun for ever on a time with seven decimal places](b16-sim-hangs-on-seven-places.md)
- [The SCADA tests failed now and then on a busy machine](n-flaky-iec-104-master.md)
- [The judge took a cancelled lease for a repeated command](n-judge-took-a-cancelled-lease-for-a-hold.md)
- [A test failed when a pole served its site in the very microsecond in which it woke](n-pause-test-refused-an-instant-return.md)
- [The judge found phantom setpoints where the plant had given two readings the same time](n-plant-gave-two-readings-one-time.md)
- [The drivers' guide said that a reading lasts 2 s](n-reading-life-misstated.md)
- [Tests lost the ports that they had found free](n-tests-lose-their-ports.md)
- [The judge took an override's write for the time of an answer](an-overrides-write-misdated-an-answer.md)
- [Any alarm excused a withheld command](any-alarm-excused-a-withheld-command.md)
- [Catching up failed by chance](catching-up-fails-on-busy-cores.md)
- [One override blinded the judge to its device for good](one-override-blinded-the-judge.md)
- [`poletop plant` did not live on today's date](plant-ignores-todays-schedule.md)
- [`poletop plant` did not meter a moved inverter](plant-moved-inverter-unmetered.md)
- [A simulation's profile took the place of the real grid's](simulation-takes-the-real-stop.md)
- [Some simulated tests pass only by their seeds](tests-that-pass-by-their-seeds.md)
- [Six tests were loosened when twins came](tests-were-loosened-with-twins.md)
- [The excuses for an old disk lasted a whole start](the-excuses-for-an-old-disk-lasted-a-whole-start.md)
- [The judge fails a fail-safe whose rows change in that instant](the-judge-fails-a-failsafe-whose-rows-change-in-that-instant.md) **Open.**
- [The judge saw only exact returns to a value](the-judge-saw-only-exact-returns.md)
- [The search could not see most of the worst bugs](the-search-could-not-see-a-lifted-cut.md)
- [Most tests forced a topology that is not the default](the-tests-forced-local-gateways.md)
- [Two simulated tests that passed by their draws](two-tests-that-passed-by-their-draws.md)

## Found in release 0.6.0, and in its fixes

- [An MQTT backlog's old bad record withdraws a newer reading](a-backlogs-old-bad-record-withdraws-a-newer-reading.md)
- [A backup with a timed row that its program needs could not be restored](a-backup-with-a-needed-timed-row-cannot-be-restored.md)
- [A blackout in one area failed the rest safe](a-blackout-in-one-area-failed-the-rest-safe.md)
- [A blackout's end overloaded a core that had held the grid](a-blackouts-end-overloaded-a-core-for-good.md) **Open.**
- [A blip on a link lost a cut until the next renewal](a-blip-lost-a-cut-until-the-next-renewal.md)
- [When 10,000 meters reported on the minute, over half were dropped](a-burst-of-reports-was-dropped.md)
- [A bus's trip rose to the fail-safe while the hosts were away](a-bus-trip-rose-to-the-failsafe.md)
- [A bus's tag is confirmed while an unclaimed inverter runs](a-buses-tag-is-confirmed-while-an-unclaimed-inverter-runs.md)
- [A calendar that is put forward has a report act twice](a-calendar-that-is-put-forward-has-a-report-act-twice.md)
- [A client that restarts with new names has its power doubled, and then lost for good](a-client-that-restarts-with-new-names-loses-its-power-for-good.md)
- [A crash and a dark area keep the stop from an aggregator's other homes](a-crash-and-a-dark-area-keep-the-stop-from-an-aggregators-other-homes.md)
- [A crash of the server on a stalled disk lifts a cut](a-crash-of-the-server-on-a-stalled-disk-lifts-a-cut.md)
- [A cut-off pole's stale moves kept its standbys out](a-cut-off-poles-stale-moves-kept-its-standbys-out.md) **Open.**
- [A dark gateway delays a tag under a long lease](a-dark-gateway-delays-a-tag-under-a-long-lease.md)
- [A dark gateway elsewhere kept a returning one out](a-dark-gateway-elsewhere-kept-a-returning-one-out.md)
- [A dark gateway keeps a latch on a total from tripping again](a-dark-gateway-keeps-a-latch-on-a-total-from-tripping-again.md)
- [A dark gateway kept latches from tripping](a-dark-gateway-kept-latches-from-tripping.md)
- [A clock that equipment once gave hid the gateway's own](a-dead-clock-hid-the-gateways.md)
- [A dead gateway holds a timer's cut back under a long lease](a-dead-gateway-holds-a-timers-cut-back-under-a-long-lease.md)
- [A dead quick sensor, or a meter that said it was faulty, went on counting](a-dead-or-faulty-sensor-went-on-counting.md)
- [A deploy beside a dark gateway keeps latches from tripping](a-deploy-beside-a-dark-gateway-keeps-latches-from-tripping.md)
- [A deploy takes back a timer that has just ended](a-deploy-takes-back-a-timer-that-has-just-ended.md)
- [A deploy that ends a derating lets a capped inverter go](a-deploy-that-ends-a-derating-lets-a-capped-inverter-go.md)
- [A deploy with no preview lifts a tag unnamed](a-deploy-with-no-preview-lifts-a-tag-unnamed.md)
- [A device that restarted with its gateway was left at full power](a-device-lost-the-lease-that-it-was-left.md)
- [A draft in another program's tab undid a colleague's deploy](a-draft-in-another-programs-tab-undid-a-deploy.md)
- [A driver written for release 0.6.0 gets no fail-safe after a reboot](a-driver-written-for-the-last-release-gets-no-failsafe-after-a-reboot.md)
- [A dropped `hold` output is overdue for its program's lease](a-dropped-hold-output-is-overdue-for-its-programs-lease.md) **Open.**
- [A dropped output lapsed to a fail-safe that its timer no longer gave](a-dropped-output-lapsed-to-an-old-failsafe.md)
- [A dropped state, or a trip that had been reset, came back](a-dropped-state-came-back.md)
- [A fail-safe went out under a plan that its own turn had replaced](a-failsafe-goes-out-under-a-plan-that-its-own-turn-replaced.md)
- [A fault of main has a crew's tag refused](a-fault-of-main-has-a-crews-tag-refused.md)
- [A feeder's trip rises to the fail-safe at its own gateway](a-feeders-trip-rises-to-the-failsafe-at-its-own-gateway.md) **Open.**
- [A gateway keeps a stop from hosts that lack it](a-gateway-keeps-a-stop-from-hosts-that-lack-it.md)
- [A gateway with no trusted clock loses a run that the historian missed](a-gateway-with-no-trusted-clock-loses-a-run-that-the-historian-missed.md) **Open.**
- [A halt and a resume repeated a command to a breaker](a-halt-and-a-resume-repeat-a-command-to-a-switch.md)
- [A halted fail-safe overlooks the tag that is then confirmed](a-halted-failsafe-overlooks-the-tag-that-is-then-confirmed.md)
- [A halted program's faulty fail-safe lets its inverter go](a-halted-programs-faulty-failsafe-lets-its-inverter-go.md)
- [A halted rule closes a switch under a confirmed tag](a-halted-rule-closes-a-switch-under-a-confirmed-tag.md)
- [A halted rule overlooks the tag that is then confirmed](a-halted-rule-overlooks-the-tag-that-is-then-confirmed.md)
- [A higher rating needs leave to shelve rows that hold nothing](a-higher-rating-needs-leave-to-shelve-rows-that-hold-nothing.md)
- [A host that had restarted could not date its answer, or dated it seconds too old](a-host-could-not-date-its-answer.md)
- [100,000 reports in a second lose nothing, but can cost a lease](a-hundred-thousand-reports-at-once-cost-a-lease.md) **Open.**
- [A keeper whose clock had stood still said that no stop was in force](a-keeper-whose-clock-has-stood-still-says-that-no-stop-is-in-force.md)
- [A large gateway stalled each minute, or was aborted](a-large-gateway-stalled-each-minute.md)
- [A meter's last will withdrew nothing, and yesterday's withdrew a new reading](a-last-will-withdrew-nothing.md)
- [A latch that was once reset misses a report from during a restart](a-latch-that-was-once-reset-misses-a-report-from-during-a-restart.md)
- [A late plant hardly read its sockets, and understated its lag](a-late-plant-hardly-read-its-sockets.md)
- [A leader's wrong calendar let a deploy drop a schedule unasked](a-leaders-wrong-calendar-lets-a-deploy-drop-a-schedule-unasked.md)
- [A lease ran half a millisecond too long](a-lease-ran-half-a-millisecond-too-long.md) **Open.**
- [A lift was refused as too old after a keeper's clock had stood still](a-lift-is-refused-as-too-old-after-a-keepers-clock-has-stood-still.md)
- [A lift starts a tagged inverter that is on the move](a-lift-starts-a-tagged-inverter-that-is-on-the-move.md)
- [A limited key filled the keepers](a-limited-key-filled-the-keepers.md)
- [A limited key's deploys kept tags out, and took the grid's rollback away](a-limited-keys-deploys-held-others-up.md)
- [A limited key's fact halted another team's protection](a-limited-keys-fact-halts-another-teams-trip.md)
- [A limited key's range ends the record of energy](a-limited-keys-range-ends-the-record-of-energy.md)
- [A limited key's replaced stop was called unconfirmed](a-limited-keys-replaced-stop-is-called-unconfirmed.md)
- [A live report amid a backlog is withdrawn by its next bad record](a-live-report-amid-a-backlog-is-withdrawn-by-its-next-bad-record.md)
- [A lone gateway that restarts beside a dark one stays in fail-safe](a-lone-gateway-that-restarts-beside-a-dark-one-stays-in-failsafe.md) **Open.**
- [A long reversion timer is not started again after an inverter's power cut](a-long-timer-is-not-started-again-after-an-inverters-power-cut.md)
- [A meter that moves to a restarted gateway lifts its cut](a-meter-that-moves-to-a-restarted-gateway-lifts-its-cut.md)
- [A meter that repeats its last records has its will ignored](a-meter-that-repeats-its-last-records-has-its-will-ignored.md)
- [A migration could be cut off between its two files](a-migration-could-be-cut-off-between-its-two-files.md)
- [A move lifted an ended timer's cut](a-move-lifted-an-ended-timers-cut.md)
- [A move under a stop leaves an unclaimed inverter stopped for good](a-move-under-a-stop-leaves-an-unclaimed-inverter-stopped-for-good.md)
- [A night's standby draw ends an inverter's power for good](a-nights-standby-draw-ends-an-inverters-power-for-good.md)
- [An IEEE 2030.5 notification that was given up arrives after the stop](a-notification-that-was-given-up-arrives-after-the-stop.md)
- [A numbered repeat was marked as no actuation](a-numbered-repeat-was-no-actuation.md)
- [A pace held back a comparison, and a large step](a-pace-held-back-a-comparison.md)
- [A pause hid a timer's dip](a-pause-hid-a-timers-dip.md)
- [A pause in which hosts restart keeps a reading beyond its fresh](a-pause-in-which-hosts-restart-keeps-a-reading-beyond-its-fresh.md)
- [A paused gateway followed a schedule's row that had ended](a-paused-gateway-follows-a-schedules-row-that-has-ended.md)
- [A paused gateway raised a limit on a reading older than its `fresh`](a-paused-gateway-raises-a-limit-on-a-reading-older-than-its-fresh.md)
- [A plain `--yes` lifted a crew's tag](a-plain-yes-lifted-a-crews-tag.md)
- [A grid model lifted a tag under a plain `--yes`](a-plain-yes-lifts-a-tag-by-a-grid-model.md)
- [A plain `--yes` lifted a tag while its inverter was cut anyway](a-plain-yes-lifts-a-tag-while-its-inverter-is-cut.md)
- [A point that was never posted keeps every stop unconfirmed](a-point-that-was-never-posted-keeps-every-stop-unconfirmed.md)
- [A poll at the end of a row frees a home with a slow clock](a-poll-at-the-end-of-a-row-frees-a-home-with-a-slow-clock.md)
- [A preview hid what a change loosens](a-preview-hid-what-a-change-loosens.md)
- [A program that redeclared a built-in fact shut out new IEEE 2030.5 clients](a-program-redeclared-a-built-in-fact.md)
- [A put is never confirmed under a negative failsafe](a-put-is-never-confirmed-under-a-negative-failsafe.md)
- [A reading waits as three hosts return](a-reading-waits-as-three-hosts-return.md) **Open.**
- [A socket client with `own_timer` that restarts with its gateway gets no fail-safe](a-rebooted-client-with-its-own-timer-gets-no-failsafe.md)
- [A release while its hosts are away loses a trip](a-release-while-its-hosts-are-away-loses-a-trip.md)
- [A release while only its poles are away loses a trip](a-release-while-only-its-poles-are-away-loses-a-trip.md)
- [A removed device kept its setpoint for a whole long lease](a-removed-device-kept-its-setpoint.md)
- [A replaced configuration was not synced](a-replaced-configuration-was-not-synced.md)
- [A replaced inverter with other phases has no power for good](a-replaced-inverter-with-other-phases-has-no-power-for-good.md)
- [A report from during a restart opens no switch](a-report-from-during-a-restart-opens-no-switch.md)
- [A report from during a restart tripped no latch](a-report-from-during-a-restart-tripped-no-latch.md)
- [A slow meter's report from during a gateway's restart trips no latch](a-report-from-during-a-restart-trips-no-latch.md)
- [A restart brings a returning meter's old report back](a-restart-brings-a-returning-meters-old-report-back.md)
- [A restart forgets that a slow meter has moved](a-restart-forgets-that-a-slow-meter-has-moved.md) **Open.**
- [A restart forgets the readings of its last write](a-restart-forgets-the-readings-of-its-last-write.md)
- [A restart hides an override from a driver that was away](a-restart-hides-an-override-from-a-driver-that-was-away.md)
- [After a restart, an over-voltage was ignored until the slow meters reported](a-restart-ignored-an-over-voltage-until-slow-meters-reported.md)
- [A restart leaves an unclaimed inverter stopped for good](a-restart-leaves-an-unclaimed-inverter-stopped-for-good.md)
- [A restore brings back a reset trip after a drop](a-restore-brings-back-a-reset-trip-after-a-drop.md)
- [A restore ended a day's tag, since the keepers' calendars differed](a-restore-ends-a-days-tag-if-the-keepers-calendars-differ.md)
- [A restore ends a day's tag if the new keepers' calendars are ahead](a-restore-ends-a-days-tag-if-the-new-keepers-calendars-are-ahead.md)
- [A restore on keepers with a fast calendar ended a day's tag](a-restore-ends-a-days-tag-if-the-new-keepers-calendars-are-fast.md)
- [A restore gives full power to an inverter that was claimed since the backup](a-restore-gives-full-power-to-an-inverter-claimed-since-the-backup.md)
- [A restore with no record of a switch repeats its command](a-restore-with-no-record-of-a-switch-repeats-its-command.md)
- [A returning output waits for the rows of the whole grid](a-returning-output-waits-for-the-whole-grids-rows.md)
- [A rollback of a large removal lifted tripped latches](a-rollback-lifted-tripped-latches.md)
- [A schedule that was saved after a restore was ignored, since the keepers' calendar was slow](a-schedule-saved-after-a-restore-is-ignored-if-the-calendar-is-slow.md)
- [A second blackout ended every timed tag](a-second-blackout-ends-every-timed-tag.md)
- [A second restart lost a gateway's history while the historian was down](a-second-restart-loses-history-while-the-historian-is-down.md)
- [A serial answer is cut short by a checksum in its data](a-serial-answer-is-cut-short-by-a-checksum-in-its-data.md)
- [A serial inverter's fail-safe waited 2 s for its identity to be read](a-serial-inverters-failsafe-waited-for-its-identity.md)
- [A server on a new machine cannot cancel a withdrawn row](a-server-on-a-new-machine-cannot-cancel-a-withdrawn-row.md) **Open.**
- [A server's old disk lifts a cut on an older reading](a-servers-old-disk-lifts-a-cut-on-an-older-reading.md)
- [An IEEE 2030.5 server's old disk undoes the stop in a dark area](a-servers-old-disk-undoes-the-stop-in-a-dark-area.md)
- [A short outage lifted a cut under a long lease](a-short-outage-lifted-a-cut-under-a-long-lease.md)
- [A silent server has the real client outlast a cut](a-silent-server-has-the-real-client-outlast-a-cut.md) **Open.**
- [A silent single-phase inverter is not missed beside a total](a-silent-single-phase-inverter-is-not-missed-beside-a-total.md)
- [A site meter confirms no stop once its client has new names](a-site-meter-confirms-no-stop-once-its-client-has-new-names.md)
- [A site meter's voltage hides an inverter's average for good](a-site-meters-voltage-hides-an-inverters-average-for-good.md)
- [A site that waits for one gateway is left out whole](a-site-that-waits-for-one-gateway-is-left-out.md)
- [A sleeping inverter hides the voltage of another on a second phase](a-sleeping-inverter-hides-the-voltage-of-another-on-a-second-phase.md)
- [A slip that loosens a cap halts `main`](a-slip-that-loosens-a-cap-halts-main.md)
- [A dead gateway failed its neighbours safe, if its meter or their links were slow](a-slow-dead-gateway-failed-its-neighbours-safe.md)
- [A slow inverter loses its long lease when its gateway restarts](a-slow-inverter-loses-its-long-lease-when-its-gateway-restarts.md) **Open.**
- [A slow inverter that obeys is listed as `DISOBEYS`](a-slow-inverter-that-obeys-is-listed-as-disobeying.md)
- [A slow meter that moves goes back to an older report](a-slow-meter-that-moves-goes-back-to-an-older-report.md)
- [A slow Modbus meter's change is dropped unless its sign of life moves in the same poll](a-slow-meters-change-is-dropped-unless-its-sign-of-life-moves-too.md)
- [A socket client's power from before the stop confirms it](a-socket-clients-power-from-before-the-stop-confirms-it.md)
- [A staggered row that is withdrawn holds the real client for good](a-staggered-row-that-is-withdrawn-holds-the-real-client-for-good.md)
- [A standby put off the answer that a gateway needed](a-standby-put-off-the-answer-that-a-gateway-needed.md)
- [A standby sent up only the newest plan](a-standby-sent-up-only-the-newest-plan.md)
- [A standby's doubt kept out the first host's answer](a-standbys-doubt-kept-out-the-first-hosts-answer.md)
- [A stop, an exempt inverter or an idle timer kept a still grid busy](a-still-grid-stayed-busy.md)
- [A stop is confirmed at an inverter that keeps its reversion value](a-stop-is-confirmed-at-an-inverter-that-keeps-its-reversion-value.md)
- [A stop was confirmed while an output that a restore had dropped ran on](a-stop-is-confirmed-while-an-output-that-a-restore-dropped-runs.md)
- [A stop that is obeyed is called contradicted after two poles die](a-stop-that-is-obeyed-is-called-contradicted.md)
- [A stop waited up to 26 s for a keepalive](a-stop-waited-for-a-keepalive.md)
- [A stop waits for a keepalive behind a NAT that forgets early](a-stop-waits-for-a-keepalive-behind-a-nat-that-forgets-early.md) **Open.**
- [A stop waits out the retries of an IEEE 2030.5 subscriber's last outage](a-stop-waits-out-the-retries-of-a-subscribers-last-outage.md)
- [A switch was operated twice](a-switch-was-operated-twice.md)
- [A tag is called in force at a battery that an override charges](a-tag-is-called-in-force-at-a-battery-that-an-override-charges.md)
- [A tag is confirmed at a curtailed home that has not polled](a-tag-is-confirmed-at-a-curtailed-home-that-has-not-polled.md)
- [A tag that a halted rule's totals overlook is confirmed](a-tag-that-a-halted-rules-totals-overlook-is-confirmed.md)
- [A tag that acts through the rule that it breaks is refused](a-tag-that-acts-through-the-rule-that-it-breaks-is-refused.md)
- [A tag that is confirmed under a stop lets go at the lift](a-tag-that-is-confirmed-under-a-stop-lets-go-at-the-lift.md)
- [A timed override that a later leader finds never ends](a-timed-override-that-a-later-leader-finds-never-ends.md)
- [A timed tag ended early after a keeper's clock had stood still](a-timed-tag-ends-early-after-a-keepers-clock-has-stood-still.md)
- [A timer counted through a pause of three minutes](a-timer-counted-through-a-long-pause.md)
- [A timer counts through a pause in which its hosts restart](a-timer-counts-through-a-pause-in-which-its-hosts-restart.md)
- [A timer counted through a pause of three minutes](a-timer-counts-through-a-pause-of-three-minutes.md)
- [A timer lets a short outage lift a cut under a long lease](a-timer-lets-a-short-outage-lift-a-cut-under-a-long-lease.md)
- [A timer waited for every slow meter of its scope, or never ended](a-timer-waited-for-slow-meters.md)
- [A timer waits for a neighbour that has just died](a-timer-waits-for-a-neighbour-that-has-just-died.md)
- [A trip or a tag waited for a slow meter that its rule did not read](a-trip-waited-for-a-meter-that-it-did-not-read.md)
- [A gateway that had been paused followed a row that had ended](a-woken-gateway-followed-an-ended-row.md)
- [A worse answer was preferred](a-worse-answer-was-preferred.md) **Open.**
- [`enrol accept` left a board at its old address](accept-leaves-an-enrolled-board-at-its-old-address.md)
- [An area that was added since the backup ran on unseen after a restore](an-area-added-since-the-backup-runs-on-unseen-after-a-restore.md)
- [An area that missed a change of stop keeps the older bounds](an-area-that-missed-a-change-of-stop-keeps-the-older-bounds.md)
- [An `--at-least` overrules a covered row unasked](an-at-least-overrules-a-covered-row-unasked.md)
- [An `--at-least` starts an inverter whose tag acts through a state](an-at-least-starts-an-inverter-whose-tag-acts-through-a-state.md)
- [An `--at-least` was blamed for a tag's lost energy](an-at-least-was-blamed-for-a-tags-lost-energy.md)
- [An --at-most ends an unclaimed battery's charging](an-at-most-ends-an-unclaimed-batterys-charging.md)
- [An `--at-most` raises an inverter that no program has claimed](an-at-most-raises-an-inverter-that-no-program-has-claimed.md)
- [An early plan loosened the fail-safe of a start that had written nothing](an-early-plan-loosens-the-failsafe-of-a-start-that-has-written-nothing.md)
- [On a serial line with nothing to read, the adapter's echo stands in for a dead device](an-echo-stands-in-for-a-dead-write-only-device.md)
- [An empty disk follows a deploy that slipped past a stop](an-empty-disk-follows-a-deploy-that-slipped-past-a-stop.md)
- [An inverter that posts maxima is left out of its home](an-inverter-that-posts-maxima-is-left-out-of-its-home.md)
- [A model 704 inverter that restarts with its gateway is left at full power under a long lease](an-inverter-that-restarts-with-its-gateway-is-left-at-full-power.md)
- [An island of one substation controller lifts a living sensor's cut](an-island-of-one-substation-controller-lifts-a-living-sensors-cut.md)
- [An island, or a move, lifted a living sensor's cut](an-island-or-a-move-lifted-a-living-sensors-cut.md)
- [An old disk restarts a stopped battery that is read back](an-old-disk-restarts-a-stopped-battery-that-is-read-back.md)
- [An old disk with an override undoes a stop that is not read back](an-old-disk-with-an-override-undoes-a-stop-that-is-not-read-back.md)
- [An old disk's fail-safe replaces a held value after a blackout](an-old-disks-failsafe-replaces-a-held-value-after-a-blackout.md)
- [An old sample acted as a new one](an-old-sample-acted-as-a-new-one.md)
- [An upgrade lifted an ended timer's cut](an-upgrade-lifted-an-ended-timers-cut.md)
- [An upgrade withholds a switch's next command](an-upgrade-withholds-a-switchs-next-command.md)
- [Another area's outage refuses a release](another-areas-outage-refuses-a-release.md) **Open.**
- [Another program's `fresh` hid a gap from a timer](another-programs-fresh-hid-a-gap.md)
- [Another team's columns turn SCADA's measurements invalid](another-teams-columns-turn-scadas-measurements-invalid.md)
- [Another team's range or state had a crew's override or tag refused](another-teams-declarations-refused-a-tag.md)
- [Another team's `fresh` had `watch` call a dead sensor's bus normal](another-teams-fresh-has-watch-call-a-dead-sensors-bus-normal.md)
- [Another team's `fresh` invents a dead meter's energy](another-teams-fresh-invents-a-dead-meters-energy.md)
- [Another team's input silenced the voltage alarm, and its fact turned SCADA's indication off](another-teams-names-silenced-the-alarms.md)
- [Another team's view turns SCADA's over-voltage invalid](another-teams-view-turns-scadas-over-voltage-invalid.md) **Open.**
- [An `--at-least` started a tagged inverter unasked](at-least-overrules-unasked.md)
- [`--based-on` and `restore` undid a colleague's change unasked](based-on-and-restore-undid-changes-unasked.md)
- [A rollback or a deploy took an output out of a stop](change-moves-a-stop.md)
- [The list of controls changed between two pages](controls-changed-between-two-pages.md)
- [Deleted rows filled the keepers for good](deletes-filled-the-keepers.md)
- [A deploy that was waiting for a majority restarted a battery under a stop](deploy-logged-before-a-stop-weakens-it.md)
- [DNP3 confirms another integer than it was sent](dnp3-confirms-another-integer-than-it-was-sent.md)
- [Dying gateways used up everyone's long lease](dying-gateways-used-up-everyones-long-lease.md)
- [Timed facts that kept ending starved every change](ending-facts-starved-every-change.md)
- [With the keepers lost, `facts` said "No rows" while tags held](facts-listed-no-tag-after-a-loss.md)
- [Five snags in the console with several programs](five-snags-in-the-console-with-several-programs.md)
- [A gateway that was cut off just after its start closed a tagged switch](fresh-gateway-closes-a-tagged-switch.md)
- [Full keepers had no memory to restore their own backup](full-keepers-have-no-memory-to-restore-their-own-backup.md)
- [Going back a release erased the report's causes](going-back-a-release-erased-the-reports-causes.md)
- [Halts used up a program's rollback](halts-use-up-a-programs-rollback.md)
- [The history mixed devices of two tables that share an id](history-mixes-devices-of-two-tables-that-share-an-id.md) **Open.**
- [Hosts that restart together with no leader silence the server](hosts-that-restart-together-with-no-leader-silence-the-server.md) **Open.**
- [`init` turned a controller's thousands into decimals](init-turns-a-controllers-thousands-into-decimals.md)
- [A large gateway's over-voltage raised no alarm, and grave alarms had a low priority](large-gateway-raised-no-over-voltage-alarm.md)
- [Late local time in the hour that comes twice is taken for new](late-local-time-in-the-hour-that-comes-twice-is-taken-for-new.md) **Open.**
- [A lift waited a whole lease for an inverter that had moved away](lift-waits-for-a-device-that-has-left.md)
- [A lifted `--at-least` overtook an earlier tag](lifted-at-least-overtakes-a-tag.md)
- [Lifted overrides and retired keys are kept for good](lifted-overrides-and-retired-keys-are-kept-for-good.md) **Open.**
- [A model 123 inverter went to full power when its gateway died](model-123-timer-lifts-the-limit.md)
- [The MQTT driver ignored every meter for the hour that comes twice](mqtt-ignored-the-hour-that-comes-twice.md)
- [A gateway with an old or empty disk wrote a fail-safe above an override or an envelope](old-disks-failsafe-on-the-socket.md)
- [The stop was confirmed while full power waited in the socket](old-values-waited-in-the-socket.md)
- [One home that is hung up on strands all of an aggregator's homes](one-home-that-is-hung-up-on-strands-all-of-an-aggregators-homes.md)
- [One inverter's voltage hides another's in the same home](one-inverters-voltage-hides-anothers-in-the-same-home.md)
- [One lost or late message of a recovery cost seconds](one-late-message-of-a-recovery-cost-seconds.md) **Open.**
- [One program's fault had another team's tag refused](one-programs-fault-refused-anothers-tag.md)
- [One program's sum that overflows has a crew's tag refused](one-programs-sum-that-overflows-has-a-crews-tag-refused.md)
- [One program's view that outgrows its limit has a crew's tag refused](one-programs-view-that-outgrows-its-limit-has-a-crews-tag-refused.md)
- [One slow meter made every SCADA point of its relation invalid](one-slow-meter-made-every-scada-point-invalid.md)
- [Outputs failed safe until a slow meter reported](outputs-failed-safe-until-a-slow-meter-reported.md) **Open.**
- [An override started a battery under a stop](override-beats-the-stop.md)
- [An override missed an area that returned while there was no leader](override-misses-an-area-with-no-leader.md)
- [A crew's override followed another team's topology](overrides-followed-another-teams-topology.md)
- [A keeper whose clock had stood still said that no stop was in force](paused-keeper-said-that-no-stop-was-in-force.md)
- [A power from before the stop confirmed it](power-from-before-the-stop-confirmed-it.md)
- [Programs that overload a board only together were accepted](programs-that-overload-a-board-together-were-accepted.md)
- [`put --wait` confirms a tag that has yet to pass through a state](put-wait-confirms-a-tag-that-has-yet-to-pass-through-a-state.md)
- [Put wait exits with 0 for equipment that cannot be seen](put-wait-exits-with-0-for-equipment-that-cannot-be-seen.md)
- [Put wait for a bus's tag fails for a dead neighbour](put-wait-for-a-buses-tag-fails-for-a-dead-neighbour.md)
- [`put --wait` said "In force" while the tagged inverter ran](put-wait-said-in-force-of-a-running-inverter.md)
- [Renaming a table ended a crew's override, unsaid](rename-ends-an-override.md)
- [A restore brought back an override that was lifted before an upgrade](restore-brings-back-a-lift-from-before-an-upgrade.md)
- [A restore on empty keepers restarted a battery under a stop](restore-on-empty-keepers-restarts-a-battery-under-a-stop.md)
- [Retiring a misspelt operator's keys was called saved](retiring-a-misspelt-operators-keys-was-called-saved.md)
- [Retiring all keys cut off a gateway that had no work yet](retiring-all-keys-cuts-off-a-gateway-that-has-no-work-yet.md)
- [Retiring all keys cuts off an idle gateway that is switched off](retiring-all-keys-cuts-off-an-idle-gateway-that-is-switched-off.md)
- [Revoking a dead gateway loses a trip that its hosts have](revoking-a-dead-gateway-loses-a-trip-that-its-hosts-have.md)
- [Rows that began a second late left gaps](rows-that-began-a-second-late-left-gaps.md)
- [A running inverter was presumed to be at its fail-safe, and a limit was shown at a device that has none](running-inverter-presumed-at-its-failsafe.md)
- [Under a long lease, SCADA cleared an over-voltage when a link broke for a few seconds](scada-cleared-an-over-voltage-in-a-blip.md)
- [Under a long lease, a blip on a link has SCADA clear an over-voltage that the rules still act on](scada-clears-an-over-voltage-in-a-blip-under-a-long-lease.md)
- [The IEEE 2030.5 server hid its causes, showed a dead subscriber as well, and lost a connection point](sep2-causes-not-shown.md)
- [A real IEEE 2030.5 client was freed from its limit and from the stop](sep2-client-freed-from-its-limit.md)
- [A crash of the IEEE 2030.5 server lifted a cut on an older reading](sep2-crash-lifted-a-cut-on-an-older-reading.md)
- [After a restart of the IEEE 2030.5 server, healthy homes missed the stop](sep2-healthy-homes-missed-the-stop-after-a-restart.md)
- [By IEEE 2030.5, a home exported after a short row and between staggered ones](sep2-home-exported-after-and-between-rows.md)
- [By IEEE 2030.5, a good lease was given up, and another was outlasted](sep2-lease-given-up-or-outlasted.md)
- [One IEEE 2030.5 client hid another's over-voltage](sep2-one-client-hid-anothers-over-voltage.md)
- [IEEE 2030.5 readings were lost in silence](sep2-readings-lost-in-silence.md)
- [IEEE 2030.5 readings were taken for what they were not](sep2-readings-taken-for-what-they-were-not.md)
- [Hosts that restarted with no leader silenced the IEEE 2030.5 server](sep2-restarted-hosts-silenced-the-server.md)
- [A shadow's schedule cut real homes by IEEE 2030.5](sep2-shadows-schedule-cut-real-homes.md)
- [By IEEE 2030.5, a stop was confirmed by readings that did not measure the whole device after it](sep2-stop-confirmed-by-no-measurement.md)
- [A row that was withdrawn over a restart was never cancelled](sep2-withdrawn-row-never-cancelled.md)
- [A slow inverter that obeyed was listed as disobeying](slow-inverter-was-listed-as-disobeying.md)
- [Splitting a program lifted a tripped latch](splitting-a-program-lifted-a-latch.md)
- [Splitting a program lifts a latch that is not kept](splitting-a-program-lifts-a-latch-that-is-not-kept.md)
- [The stop was confirmed while the inverter's MQTT meter showed full power](stop-confirmed-against-its-mqtt-meter.md)
- [The stop was confirmed for the wrong inverter, or by a keeper that did not know them all](stop-confirmed-for-the-wrong-inverter.md)
- [The stop missed an inverter that no program had claimed](stop-misses-an-unclaimed-inverter.md)
- [Silent strangers kept a DNP3 master, and its stop, out](strangers-kept-the-stop-from-dnp3.md)
- [The judge did not know of halts](the-judge-did-not-know-of-halts.md)
- [The judge did not know that a stop wins over an override](the-judge-did-not-know-that-a-stop-wins.md)
- [A halt started two tagged inverters](the-last-tag-on-a-feeder-halts-its-program-and-starts-the-tagged-inverters.md)
- [The MQTT driver went deaf in four ways, and could be made to hold 256 MiB](the-mqtt-driver-went-deaf.md)
- [The search took a refusal under a stop for wrong](the-search-took-a-refusal-under-a-stop-for-wrong.md)
- [A trip was lost by a release, a full disk, or a restart of its hosts](three-ways-to-lose-a-trip.md)
- [Traffic can settle a second late after narrow links have healed](traffic-settles-a-second-late-after-narrow-links.md)
- [Two fail-safes in a limited key's program had a crew's tag refused](two-failsafes-in-a-limited-keys-program-have-a-crews-tag-refused.md)
- [Under a stop, a limited key's program had a crew's tag refused](under-a-stop-a-limited-keys-program-has-a-crews-tag-refused.md)
- [Under a stop a shared output has a crew's tag refused](under-a-stop-a-shared-output-has-a-crews-tag-refused.md)
- [A tag behind views of many rules let go in fail-safe](unfolding-gave-up-in-silence.md)
- [An output that was left unwritten could not be overridden](unwritten-output-cannot-be-overridden.md)
- [Watch shows a tag that the home has not heard of](watch-shows-a-tag-that-the-home-has-not-heard-of.md)
- [Will that is published while the driver is down withdraws nothing](will-that-is-published-while-the-driver-is-down-withdraws-nothing.md) **Open.**
- [With the keepers down, a dead gateway fails its feeder safe](with-the-keepers-down-a-dead-gateway-fails-its-feeder-safe.md)
