# An init segment that was replaced during a take-down stayed in force

**Found by:** a tester of the operator's tools.

**How it showed.** A run replaced its init segment while its channel was taken down, and got 403. After `allow` its segments were listed with the old one, with 200. The same held for a slate, and for an
upload that was over one of the channel's limits.

**Cause.** A refused upload left no trace.

**Fix.** One under a name that has had other bytes is noted, as a file whose bytes are gone. The usual rules then choose it, and nothing is listed. The note of an init segment or key lasts as long as its run.
Keeping the bytes would have resumed the stream, but would publish what was refused.

**Test.** `RefusedUploads.*`, named and unnamed. Eight of the ten failed before. The other two show that the same bytes again cost nothing.

**Cost.** Such a run gets 412 until it sends the file again or restarts.

**What is left.** An upload that one origin refuses by itself, with 400, 413 or 503, never reaches the others. It counts as [a replacement that never came](replaced-key.md).
