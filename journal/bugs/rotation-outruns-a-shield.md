# On one machine, `rotate` often failed beside joined edges

**Found by** an independent tester (a model) of the fixes to joining.

**How it showed.** With no fault, `rotate session` exited with "reloaded session or entry keys that differ".

**Cause.** The edges were told to reload as soon as an origin had committed their new keys, and asked a shield that had not heard of those yet.

**Fix.** Such an edge [asks again by itself](joined-edge-misses-a-rekey.md), and the command waits up to 3 s for that.

**Test.** "a rotation waits for a joined edge" in `tests/end_to_end/joining-edges.test.mjs`.

**Cost.** That wait, only where the command used to fail.
