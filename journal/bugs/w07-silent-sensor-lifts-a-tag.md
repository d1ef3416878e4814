# W7: one silent sensor raised an inverter that a fact held at zero

**How it showed.** With `limit(I, 0) if tag(I).` under `take min`, a tagged inverter of 100 kW was given 25 kW as soon as a sensor on
another bus of its feeder fell silent. `check` said nothing. Every part did what the language said, so no judge could see it.

**Cause.** The language. A fail-safe *replaced* the candidates, including those that needed no reading.

**Options.**

| option | verdict |
| --- | --- |
| Warn, and have users repeat each such rule as a `failsafe` rule | It leaves the wrong default, and the two rules drift apart. |
| Keep the rule's value when it is the winner whatever the readings | It needs the range of every live candidate, which most programs do not declare. |
| Under a `take`, rules that read nothing live also offer candidates for the fail-safe | Chosen. It is known before any reading, so it is one more number in the plan, and holds with no host alive. |

The `failsafe` rules must still cover every device by themselves. Otherwise deleting a tag could be refused, for leaving a device with no fail-safe.
With no `take` nothing changes, since two different values would be a conflict.

**What failed.** The SQLite oracle gave a setpoint to a device that does not exist, for `tap("nobody", 1).` No `failsafe` rule of the random
programs had ever named one. The oracle now joins with the table of devices. The reference and the compiler already ignored it.

**Cost.** One more join at compile time for each such rule. A tag now changes its device's fail-safe, which the same slice carries.

**Tests.** `cases/second-tags`, through the reference, the compiler, the simulator and real processes; one row of `cases/second-floor-mod`; and the random
programs against SQLite, where the rule is written a second time.
