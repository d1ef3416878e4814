# A deploy at a large gateway gave short totals

**How it showed.** A gateway had 400 batteries, and a deploy began to read one more of their inputs. The first total was 171.

**Found by** a tester (a model) who wrote none of the code: row V9 of the list of a79917ef.

**Cause.** A gateway keeps only so many sensors that no plan reads. The new plan's first frame was made before the others had been sampled, and called them missing.

**Fix.** An input that there was no room for is [awaited](../known-to-be-alive.md) for a slow reading's life, from when a plan first reads it.

**Test.** The story `deploy_at_a_large_gateway_gives_short_totals`, and `an_input_that_there_was_no_room_for_is_not_missing_from_the_first_frame_that_reads_it`.

**Cost.** At such a gateway, a plan that begins to read a dead sensor starts 1.5 s later.
