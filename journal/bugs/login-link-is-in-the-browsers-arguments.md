# The console's login link was in the browser's arguments

**How it showed.** Another user of the machine could read it there, and take the session. It is row K29 of the list of a79917ef.

**Found by** the model that wrote the console's login.

**Cause.** The link was given to the program that opens a browser.

**Fix.** That program is given a file which only the operator can read, and which leads to the link.

**Cost.** A browser that has a temporary folder of its own, as a snap has, cannot open the file. The printed link still works.

**Test.** `only_its_owner_can_read_the_page_that_has_the_login_link`.
