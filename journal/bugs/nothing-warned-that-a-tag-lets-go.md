# Nothing warned that a tag lets go

**Found by** a tester (a model) who wrote none of the code. It is row V7 of the list of `a79917ef`.

**How it showed.** With `limit` declared as in the tutorial, `limit(I, 0) if tag(I)` gave a tagged inverter 2 kW once its hosts were lost. `check` said "no warnings".

**Cause.** With no `take` the declared fail-safe stands, which is the meaning that we keep. But nothing said so, and the tutorial and `exports.rules` had no `take`.

**Fix.** `Program::loose_restraints` finds each rule by which a fact or a schedule would bound the fail-safe under a `take`. `check` warns of it. The keepers refuse a change of program that brings one in,
until that is confirmed. A first deploy is never asked about, and shows the warning. The tutorial and the example have `take min`.

A warning for every such rule would fire on `limit(I, Rated) if exempt(I), ...`, which holds nothing back. So a table's own number is let by, and so is any rule if the fail-safe is 0. The check does no arithmetic.

**Tests.** The story `tag_without_take_lets_go`. Such a program has since come to be refused, and the story [now asks for that](../bounds-from-one-draw.md). **Cost.** A script that deploys such a program over another needs `--yes`.
