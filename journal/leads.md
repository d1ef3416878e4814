# Leads that nobody has followed

Testers left these at the end of the last round. None has been shown to be a bug, and none has a test. [The bugs](bugs/README.md) are elsewhere.

| what was seen | how often |
| --- | --- |
| Moving 2,200 devices in one deploy left the keepers with no leader for 50 s or more. With 1,300 all was well. | Twice, while the keepers had a tenth of a core. |
| A rising sum fell by one for 0.4 s, after three poles' clocks had stood still. | Once. |
| `for 2 s` was true 1.74 s after its first high sample, just after a pause of 12 s. | Once. |
| A scope failed safe for a moment when a pole was paused as its gateway died. | Twice. |
| An output lapsed for 43 ms on standard links, as another gateway was given up. | Once. |
| Controllers logged "answers come too late" on loopback, 8 to 16 times in a minute, while control was steady. | In one log that was read. |
| A `lapse` is often followed by the same fail-safe under a new version. The outside check judges only computed values as repeats. | Often. |

## A controller that stopped by itself in a test

`the_promises_hold_while_controllers_fail` failed once, on a machine that was running many other jobs. Its `s1` logged a clean `stopped`, as it does only on a signal or when its parent's pipe closes, and the
other nodes ran on. The test sends `s1` neither. Process ids were being reused within minutes there, so a signal that was meant for another process is the likeliest cause. That was not shown.
