# The console's login link was in the browser's arguments

**How it showed.** Another user of the machine could read it there, and take the session. It is row K29 of the list of a79917ef.

**Found by** the model that wrote the console's login.

**Cause.** The link was given to the program that opens a browser.

**Fix.** That link admits only a connection of the console's own user, or of root, as Linux lists it.

**Tried and left.** A private file that leads to the link worked too. But a browser that has a temporary folder of its own, as a snap has, cannot open it.

**Cost.** Another user can use the link up. A new one is then printed.

**Test.** `a_code_that_others_could_read_admits_only_our_user_and_the_next_admits_anyone` and `another_users_connection_is_not_even_once_it_is_closed`.
