# IEEE 2030.5 readings were taken for what they were not

**Found by** a tester (a model) who wrote none of the code, on `d9c0dde5`.

**How it showed.** A car charger was read as generation, and a battery's DC as the grid's voltage. Vars had the opposite sign to the power. A charging battery counted as generating. A single-phase home that declares three phases never gave a voltage.

**Cause.** Only one bit of a point's role was looked at, and any direction but reverse was forward. With no `forward`, power was taken as its size, and vars by one convention. Declared phases were awaited for ever.

**Fix.** One function, `Meter::of`, says what a reading is or why it is of no use, and `status` shows that cause. Minima and other units are not shown while a reading of their kind counts, since most clients post them.

- With no `forward`, vars go the way that the device's power has gone. One that has shown a battery, by its status, its type or power in both directions, gives no `power`, and is named. A hybrid's nameplate only has it named: `py20305` gives that type by default.
- A declared phase is no phase once the others have been posted twice without it. To confirm a stop, it must also have a declared voltage that is never posted.
- `py20305` dates each reading from its post, with its rate as the length. Ignoring periods that have yet to end [had left it with no reading at all](sep2-stop-confirmed-by-no-measurement.md). Such a reading is now taken to be of the period before, unless it says that it is instantaneous.
- A device that posts only maxima is still read, and is named. It gives no `lowest_pu`.

**Cost.** A point that says that it is neither the site nor a DER is no longer read. A battery needs `forward`. A single-phase home's first voltage comes with its second post.

**Tests.** The stories `single_phase_home_never_gives_a_voltage`, `car_charger_and_dc_meters_are_read_as_the_inverter` and `inverters_vars_have_the_opposite_sign_to_its_power`. `every_role_qualifier_quality_phase_and_direction_is_read_as_what_it_says_or_named` goes through each value of each code.
