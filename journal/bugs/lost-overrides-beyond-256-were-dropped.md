# A gateway dropped lost overrides beyond the first 256 in silence

**Found by** a tester (a model) who wrote none of the code.

**How it showed.** It was reported with no script. In the test below, a gateway has 600 pieces under the seal of a lost keeper, whose key is revoked. The keepers were told of 256, and the gateway dropped all.

**Cause.** One request has room for 256, and the permit that answered it ended every such piece.

**Fix.** A piece ends only once a permit has weighed it. The gateway tells of the rest in further requests.

**Test.** `they_are_told_of_each_however_many_there_are`.

**Cost.** One more permit for each 256.
