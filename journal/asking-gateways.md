# Inspection when nobody holds a site

[Inspection](inspecting.md) used to ask a site's holder, which had the readings, the setpoints and the links to the devices.
Now any host may compute a site, and only gateways know what is in force. The choices below were reasoned, not measured.

## Whom to ask

- **Read the frames that a host already has.** It costs no datagram. But in a calm scope they are over a second old, they lack
  whatever the program does not read, and a host cannot know whose answer a gateway obeyed or whether the driver wrote it.
  It would have shown what was sent as what is in force. Not built.
- **Ask the gateways, through a host.** Kept. A report names every sample that the equipment offers, so a shadow program needs
  no question of its own, except to a gateway for which the program in force has no work. The price is two datagrams for each
  gateway in each survey. They are spread 2 ms apart, and a controller is asked to survey at most 100 gateways a second.

Reports are merged gateway by gateway, and the standbys are asked whenever the first host lacks one. A gateway that has lost
its link to the first host alone is served by a standby, and must not be shown as silent.

A gateway keeps one thing for inspection while nobody looks: the last command for each output, and the name of its answer.

## Following a cut

The plan was to capture the `Trace`s that the checker uses. Those have the times of readings and not their values, so the
gateways would have had to capture too, and `why` would have woken every gateway in the scope. A part's view already holds its
gateways' frames behind reference counts. So a host copies those pointers while a capture runs, which takes one line where
a choice is sent and one where an answer is. The keeper has the plan, and decodes the frames itself.

Lanes changed what *missing* means. A reading that stops in another branch of the tree is in no cut of this setpoint, and
listing it as missing would bury the one that matters. An input is expected only if its lane is no deeper than the part at
which its branch meets the setpoint's.

A part that cannot reach its parent gives fail-safes even where the readings above are optional and the reference gives a
value. That is reported as a partition, and not as a disagreement.

## Limits

- `why` waits for an answer that was made wholly after it asked. Seeding the capture from a part's remembered choices would
  remove the wait, but every part would have to keep the basis of its last answers while nobody looks.
- A site with a dead gateway takes five timeouts to survey, at least 350 ms.
- Questions to gateways that have no work are not shared between viewers.

`cargo test -p poletop-inspect` runs the village's real controllers and gateways in memory, with 2% of datagrams lost.
