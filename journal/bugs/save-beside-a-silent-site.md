# Bug: `save` never got past a silent site

**Found by** an independent tester (a model) of the clients. The first three of six edges hung, and `save` failed each time.

**Cause.** A request had 30 s in all, and each silent edge took 10 s.

**Fix.** The 30 s begin anew when an edge does not answer and another is left to try.

**Cost.** If all edges are silent, `save` takes about 10 s for each before it gives up.

**Test.** "`save` gets past three silent edges", in `tests/end_to_end/replay.test.mjs`.
