# Keepers whose disks are all empty call a deploy saved before they hear of the loss

**How it showed.** Every keeper's disk was lost, and a deploy was sent within 0.3 s of their start. It was taken for the first and saved as revision 1. It never took effect, and the loss was reported up to 11 s later.

**Found by** a tester.

**Cause.** Keepers wait a second for the controllers only once they have a plan to offer them.

**Open.** Empty keepers cannot tell themselves from a new cluster's, and have no addresses but each other's, so they can only wait to be polled. That took up to 11 s, and no wait is sure to be long enough. It is beyond promise 3.
Left to try: a wait of that order before any cluster's first save, or a flag that a first deploy must have.

**Test.** `known_issue_keepers_whose_disks_are_all_empty_hear_of_the_loss_before_they_save_a_deploy`.
