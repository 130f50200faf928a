# One session's made-up ranges got others' clips refused

**Found** by reading [the fix that bounded them](unbounded-queues.md), and then shown in virtual time.

**Cause.** One session could take all 1,024 places in which a loop's ranges wait to be written.

**Fix.** As many again are kept for sessions that have under eight. They still wait their turn.

**Test.** The other viewer in `Sealed.MadeUpRangesDoNotQueueWithoutLimit`.
