# A patch of the grid model was said to overtake the console's draft

**How it showed.** After anyone's `grid put`, an open draft was told that a program had been deployed, and that it would be refused. Neither was so.

**Found by** a tester (a model) who wrote none of the code.

**Cause.** The page went by the revision of the last deploy, and a patch counts as one. **Fix.** A draft remembers the text that it was begun from, and is overtaken only by another text. **Cost.** None.

**Test.** The browser's test "a draft is not overtaken by a change of the grid model alone".
