# A restore after a stopgap deploy dropped the backup's `kept` states and earlier programs

**Who found it.** A tester (a model) who wrote none of the code.

**How it showed.** On a79917ef, every keeper was lost, and an administrator deployed and then restored. A tripped inverter that was between two gateways got 100 kW. No
earlier deploy could be rolled back to, or another was deployed in its place.

**The cause.** Whichever had the deploy with the higher revision gave all the deploys, holds and handed-over states, and any deploy after a loss has the higher.

**The fix.** Keepers that lack the backup's history merge all three with their own.

**Its test.** `a_deploy_before_the_restore_costs_neither_the_backups_holds_nor_its_earlier_programs`.

**Its cost.** A device that the backup has as held waits again for its old gateway to let go, or for `release`.
