# One program's tree took the bare readings that a gateway had sent for another

**How it showed.** Seed 300000000 failed `phantom`: a value of the program `first` rested on a frame that no duty of `first` had made. It was a frame of `second`.

**Cause.** A gateway that lacks a plan sends its bare readings too, and its host lends those to any newer tree that takes readings of the same name. That name was a hash of the inputs and the states' declarations.
So two programs with the same inputs shared it, and the lagging frame of one took the place of the other's own. The values were the same, since states bear their program's name. But the frame was dated and paced for the other program's lease, and its gateway could join no answer that named it.

It looked at first like the judge's mistake, since that reads one program's traces at a time. But the judge is right that programs meet only at an output.

**Fix.** The name of a named program's readings has the program's name in it. Those of `main` are as they were.

**Test.** `no_program_takes_anothers_readings_though_they_declare_them_alike`, and the seed.
