# The session log's draft stopped the log in a read-only folder

**Found by** an independent tester (a model), on real processes, before [the draft](session-log-loses-minutes.md) was released.

**How it showed.** The log was a writable file that was mounted into a read-only folder, as containers and `ReadWritePaths=` can arrange it. Clients counted 28,189 bytes, and the log stayed empty. Before there were drafts it had every byte.

**Cause.** Records must leave the draft before they enter the log. On a read-only mount, `unlink` fails with `EROFS` even for a file that is not there. The edge took that for a draft that it could not remove, and held its records back for ever.

**Fix.** A removal that fails is harmless if the edge has had no draft there, and sees none.

**Test.** `SessionLogOnDisk.ALogIsWrittenThoughNoDraftCanBe`. It gets the other error from a name that is too long, as that needs no mount.

**Cost.** None. Such a log has no draft, so a crash loses up to 70 s of its records.
