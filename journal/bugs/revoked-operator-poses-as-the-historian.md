# A revoked operator could pose as the historian

**How it showed.** The manual said so. It is row K28 of the list of a79917ef.

**Found by** the model that wrote the threat model.

**Cause.** A caller checked only the role in the historian's certificate.

**Fix.** It asks the keepers' leader whether that key is revoked or retired, before it sends anything.

**Cost.** Each command to the historian first asks the keepers, and waits up to 1 s if none leads. It then goes on unchecked, since that is when alarms matter most. A console asks every 30 s.

**Test.** `a_revoked_operator_is_not_taken_for_the_historian`.
