# Most tests forced a topology that is not the default

**Found by** a tester (a model) who wrote none of the code, by reading the tests. It is row J3 of the list of `a79917ef`.

**How it showed.** Most simulated stories, the black box and 14 scenarios declared their gateways `local`, so a green run said little of flat trees.

**Cause.** They were written when each pole was a site, and name the pole that they fail. They kept that shape when the default changed.

**Fix.** Each is played twice. The `local` run keeps all its assertions, and the flat run must keep every promise that the judge checks, and the story's limits on fail-safes and delay.

**Not chosen.** Running all of a story's assertions on flat trees fails for no fault of the product, since many say which pole served a device.

**Left.** On flat trees the pole that a story fails may host nothing, so that run is gentler. Stories that call the simulator themselves are not played twice.

**Cost.** Those stories take about twice the time.
