# A draft in another program's tab undid a colleague's deploy

**Found by** a tester (a model) who wrote none of the code.

**How it showed.** An operator wrote the text of `market` in the console's tab for `main`. A colleague deployed `market` meanwhile. The draft was then saved over that, with no word.

**Cause.** A draft's base moved on for as long as its *tab's* program stayed the same, though its `program` line decides what it replaces.

**Fix.** A draft remembers the texts of all programs as it began, and is compared with the one that it would replace. No keystroke moves its base.

**Cost.** Each draft holds a copy of every program in the browser's storage.

**Test.** "a draft in another program's tab takes its own program's file name, and cannot undo a deploy of that", in `console/tests/homes.test.js`.
