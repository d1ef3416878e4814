# A backup could not be restored once half the keepers had new addresses

**Who found it.** A tester (a model) who wrote none of the code.

**How it showed.** Row U9 of the list of a79917ef. Two of three keepers were given new addresses after the backup. The restore was refused, and no flag lifted that.

**The cause.** It was judged as a deploy that moves the keepers back. With one such keeper it would have been saved, and would have stranded that one.

**The fix.** The restored model has the addresses at which the keepers have just elected their leader. Other controllers get the backup's.

**Its test.** `keepers_keep_the_addresses_that_they_were_given_after_the_backup`.

**Its cost.** In that case `controller.csv` is written afresh, with commas and a plain header.
