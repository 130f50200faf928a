# `restore` took a backup with damaged segments

**Found by:** independent testers (models) of the operator's tools and of the origins.

**How it showed.** A segment was cut short, or empty, in the backup. `restore` gave 0 and set the good copies aside, and the segment got 503.

**Cause.** It asked only whether each file existed.

**Fix.** It checks every listed file against its checksum before it changes anything. The reader of text files would not do: it drops a byte order mark, which subtitles may have.

**Test.** `restore.test.mjs`: "refuses a segment that is empty, cut, grown or changed".

**Cost.** A restore reads the backup twice.
