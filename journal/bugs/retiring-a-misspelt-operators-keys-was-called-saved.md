# Retiring a misspelt operator's keys was called saved

**Found by** a tester (a model) who wrote none of the code.

**How it showed.** `rotate retire --operator anne` said "Saved", and Ann's stolen key went on working.

**Cause.** The keepers do not know whom the authority has certified. `revoke --operator` warned of an unknown name, and this did not.

**Fix.** The command warns if nobody of that name is in the recent history. It cannot refuse, since a viewer's name is never there, and a stolen key must be retired at once.

**Cost.** One more request.

**Test.** The story `retiring_a_misspelt_operators_keys_is_called_saved`.
