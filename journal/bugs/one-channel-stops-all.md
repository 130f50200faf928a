# One channel's playlists stopped every channel

**Found by:** the review of release 5c03064.

**How it showed.** Either of these was within the documented limits, and stopped all publishing, in some runs also after a restart of all origins:

- 64 playlists of 1.5 MB, whose segments had not come.
- One segment of 86,400 s beside 63 renditions that were cut differently. That made 258,000 gaps in one record.

**Cause.** Nothing bounded a channel's notes, a record or the work of a decision. All channels share the leader's loop, and the next leader repeated what had stopped the last.

**Fix.** Each decision on a channel is a *turn*, which is committed whole or not at all.

- A turn that would take the notes past 4 MiB gets 403 with the cause. So does a channel that has added 64 MiB in ten minutes.
- Work is counted, not timed, so that a decision stays a pure function. What exceeds a channel's share goes on in a later record. Orders never wait.
- A rendition that is over ten minutes behind at once gets one gap.
- Notes that an earlier release left too heavy lose the segments that have not come. If that is not enough, the event ends and the next upload begins another.

[Large entries](large-entry-stops-origins.md) no longer travel in heartbeats.

**Test.** `Bounds.*`.

**Cost.** The two limits, which `docs/reference/ingest.md` states. A backlog of thousands of segments is published over several records, 20 ms apart.
