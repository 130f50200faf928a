# A limit on a file's size, or on tasks, ended an edge

Independent testers (models) found both.

**A file's size.** Under `ulimit -f`, the edge died of SIGXFSZ when its session log reached the limit. Journals, disk caches and push's spool could do the same. A loop now makes its process ignore that signal, so the write fails as on a full disk.
`Loop.AFileAtItsLimit*` covers it. The tester's script waited for records to be dropped, which now wait instead, so a copy that also counts waiting records was run.

**Tasks.** Turning `session_log` on started its thread in a reload, and the failure ended every edge that was at its limit. That thread now starts with the edge, like all others, at the cost of one idle thread.
The direct transport's broker starts threads when an edge restarts. It now answers that it cannot, and the edge goes on with kernel sockets. That has no test.
`bad-disks.test.mjs` checks that a change starts no thread.
