# Compile speed, and the size of slices

Lakeshore must compile in 1 s and 500 MB. Every fact recompiles the whole grid and must be in force within 1 s, so the aim was 250 ms.

`/usr/bin/time target/release/examples/compile_time examples/programs/curtail.rules 2400`, after
`cargo build --release -p poletop-compiler --examples`

**All on an overloaded machine** (load 75 to 110 on 32 cores); it has not been measured on a quiet one. Seven compiles each. The memory
is the peak of the whole process, which also generates the grid and seals the slices.

| program | inverters | median | best | memory |
| --- | --- | --- | --- | --- |
| curtail | 38,000 | 407 ms | 304 ms | 226 MB |
| curtail, one thread | 38,000 | 618 ms | 479 ms | 136 MB |
| thermal | 38,000 | 341 ms | 299 ms | 303 MB |
| backstop | 38,000 | 296 ms | 256 ms | 132 MB |
| curtail | 380,000 | 4 s | 4 s | 1,557 MB |

At a load of 320 the median was 1 s. Short of that, the target is met and growth is about linear, but the aim was not reached under that load. Timers around the passes gave roughly:
binding the CSV 7%, the skeleton 30%, grounding 27%, scopes 18%, parts 12%. The profile is flat but for hash lookups in joins (15%).
Halving the size of the indexes and saving a copy of each static view made no difference that could be seen through the noise.

The skeleton is evaluated on one thread, and grounding uses one for each rule. Splitting each join over threads is the next step on a
large machine. On a small board it would be better to recompile only the scopes that a fact reaches, and that is not built.

## Slices

A slice repeats the same few names for each device. The largest, of the board with 800 inverters, was 106 kB: 3.3 s on a pole's
256 kbit/s, and a program has 3 s to reach everyone. Deflate was simpler than a table of names, and also catches
the repeated derivations. For `curtail.rules` on 1,000 controllers:

| | median | largest | all |
| --- | --- | --- | --- |
| postcard | 4,998 B | 105,619 B | 5.1 MB |
| and deflate | 1,268 B | 18,424 B | 1.3 MB |
