# How slices spread, and how a plan replaces another

## Spreading

A fact must be in force within 1 s and a program within 3 s. A controller with an empty disk must get its slices with every
keeper down.

- **The leader sends to every host.** A thousand connections at one board. Not built.
- **Pull only.** To meet 1 s through two levels each would have to ask three times a second, which costs a pole about as
  many bytes as its frames. Not built.
- **Push, repaired by pull.** The leader sends each changed slice to the first depot of its area, which sends it to the hosts
  and the other depots. Those only say "I have revision r", and a host that has not had it 300 ms later asks them. Apart from
  that, every controller tells one of its sources what it has every 1.2 s. Built.

A slice is sealed by a keeper and only replaced by a newer one, so it can be taken from anyone in any order, and the repair
needs no state.

**What went wrong at first.** A source answered each request by sending the slices, at most once in 2 s. On a link of 256 kbit/s, with five
sources taking turns, a large slice was sent faster than it could arrive: one pole was offered 200 kB/s, and 1,033 inverters never
converged. Now a source only *offers*, and the receiver asks one source, and waits in proportion to the size. Slices are deflated too. On
the same simulated scenario every device was under control after 6.2 s, where it had been over 20. Poles also used to ask the keepers at
every start, which was a thousand handshakes on five boards; now they do so only if their depots are silent.

## Switching

Old and new parts run side by side on the same device links. There is no switch-over protocol at a device: a part may write an
output unless the revision in force there is higher than its own, so the first whole answer of the new plan switches it for
good, and the same rule stops a controller with an old disk.

Two things were not obvious.

- *A child that has not got the plan yet is not silent.* A new parent calls its children, and a host that holds the site but
  lacks the plan says so. Only a site that says nothing for 1 s has no readings.
- *A site cannot drop the old plan when it has switched.* It would look silent to the old tree, and the sites that had not
  switched yet would fail safe. So "I still need this" is gathered up the old tree in one bit, and the root releases everyone.

## A takeover restarted an old plan's time

The [sixth check](independent-checks.md#the-sixth) found an output that a deploy had dropped still being driven 4.5 s later. A standby that takes a site also runs the plan that it has just
replaced, and dated that from the takeover. It now dates it from when the new slice came. Our first test retired an inverter, and passed without the fix: a new holder never claims a device that is leaving. It takes an output that
leaves a device that stays.
