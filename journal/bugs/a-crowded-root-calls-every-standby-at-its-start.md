# A crowded root called every standby at its start

`a_crowded_parent_gets_fewer_frames_than_one_a_tick` showed it in about one draw of three: row K46 of the list of a79917ef.

**How it showed.** A root of 37 parts got 184 frames a second, against a limit of 174. All the excess was in its first two seconds.

**Cause.** It called all four hosts of each part at once, before most had the plan. Each of those then went on sending for a while.

**Fix.** A crowded root gives each part 400 ms to speak by itself, and calls standbys after 800 ms, as a plan that replaces another does.

**Cost.** If a crowded root starts while a part's first host is dead, and that part's standby does not come by itself, its first answer is up to 0.8 s later.
