# A gateway keeps a stop's bounds

## The problem

A stop names no bounds: they are in the plan. The keepers refuse a change that would widen them, but a stop goes out unsaved, and a logged entry cannot be withdrawn.
A tester had a battery restart under a confirmed stop by a deploy that was waiting for a majority. The end of a timed fact and a restore on empty keepers can do the same.

## Options

None but the last was built, so there are no numbers.

| | why not |
| --- | --- |
| Check for a quorum just before logging such a deploy. | It only narrows the window. Any two-phase scheme has a last entry that can stall. |
| The keepers roll the deploy back when they find the stop. | The slices have gone out by then. It does nothing for a fact's end, and makes a change that nobody asked for. |
| The keepers pin the old bounds as further overrides. | The same race. They must also rebuild a plan whose facts are gone. |
| The gateway keeps whatever bounds it had when the stop came. | A stop overtakes plans. After a deploy from `stop 0` to `stop 1`, a prompt stop would hold the contactor closed. |
| The same, but the stop says which revision was saved when it was given. | Chosen. |

## What the stamp does not settle

A gateway cannot tell whether its plan was the newest as of that revision. If it missed a deploy, and its next plan is from after the stop, it would keep bounds that are out of date.
So the bounds are fixed only once the output is in service, which after a lapse or a start means that it has the leader's newest manifest. An island is left: it is in service by an old plan.
To cure that, the plan would have to say when its stop's bounds last widened, which is a new field in the log and in every assignment.

The first draft stamped the keeper's last applied revision. A keeper that has restarted applies its whole disk, uncommitted entries too, so the stamp is the last *confirmed* one.
