# An edge that was cut off from all nodes kept its port open

**Found by:** the review of release 5c03064.

**How it showed.** Viewers still reached it, and it held every playlist request. Players that move only when refused stayed and stalled. A dead neighbour in a small site did the same.

**Cause.** It closed only when most of its neighbours said that they were steady, so silence counted as "stale too".

**Fix.** After a second of asking it judges by those that answer. If none does and no parent either, it closes. An edge that is alone in its site stays open.

**Test.** `site_watch_test.cc`.

**Cost.** The last living edge of a site closes while it hears no shield, where it used to hold its viewers.
