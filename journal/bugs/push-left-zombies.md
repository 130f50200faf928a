# As a container's first process, push left zombies

**Found by:** an independent tester (a model).

**How it showed.** A script that failed and left a child added one at each restart: 18 in 20 s.

**Cause.** Process 1 inherits all orphans, and `Process` waited only for its own child.

**Fix.** In process 1, asking for a child's exit status also reaps orphans, so `up` does it too. It peeks with `WNOWAIT` first, as a plain `waitpid(-1)` would take another `Process`'s exit code. Waiting for the process group alone would miss a child that calls `setsid`.

**Test.** "as a container's first process, it leaves no zombies" in `push.test.mjs`.

**Cost.** None elsewhere.
