# An interrupted `restart` undrained an edge

**Found by** an independent tester (a model) of the operator's tools.

**How it showed.** A drained edge took viewers again if the command was interrupted.

**Cause.** Only the command remembered the drain, and gave it again. So the new process was also open until then.

**Fix.** The process hands its drain to its successor in the environment, and the command's part is gone.

**Test.** `tests/end_to_end/restart.test.mjs`.
