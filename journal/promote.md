# What `promote` names

`promote` deployed whichever shadow was stored, and the role `operate` may store one. So `operate` could swap in its own
program after the review, and have it deployed under an administrator's signature.

The change now carries a fingerprint of the program's text, and is refused if the shadow has another. We chose that over the
shadow's revision, because the signed statement then says which text was approved, and a reviewer can name a file. It has
128 bits: with 64, an author could make a harmless and a harmful program that share one.

A bare `poletop promote` is in people's scripts, and there were three things it could mean.

- *Whatever the shadow is now* is the defect itself.
- *An error* is safe, and breaks every script.
- *The last shadow that you stored yourself* (chosen) is safe, and keeps the usual case working. The command finds it in the
  history. An administrator who promotes somebody else's shadow must now name it.

The console promotes the program whose comparison is on the screen, and fixes it at the click, before the confirmation opens.
