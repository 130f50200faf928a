# Unnamed crash loops

**Found by:** sweeps of rough broadcasts, after [the fixes for late discontinuities](bug-late-discontinuity.md). **Partly open,** as `unnamed-crash-loops`.

## Restarts that read their playlists back

**Open.** The rough packager can now go on with the last process's playlists, as `append_list` does on local files (`Setting::reads_back`). Each row is 1,000 broadcasts, with a restart every few seconds.

| Network | Broadcasts with a finding | Segments that came in time and were not listed |
|---|---|---|
| Healthy | 23 | 20 of 47,958 |
| A bad link | 49 | 99 of 42,292 |

Before [a fix for init segments](bug-init-segment-goes-back.md) the segments were 56 and 499.

- **The wrong init segment,** on a bad link. In all 12 broadcasts that were read, the restart's own was lost, or came after the segment was listed.
  One process that keeps its init segment across a late discontinuity sends the same, and to refuse that would stop ordinary ad breaks. No fix was tried.
- **Lost segments,** with no fault. In the one that was traced, each process makes one segment and sends each request to any origin. Its end marker passes for a copy's playlist,
  and the origin with two processes' init segments for a copy that is ahead. So the segment is refused. No fix was tried.
- Most other findings are a slow reply or a refusal. In those that were read, the playlist lists a segment that the process before had made but never listed.

**Tests.** `CrashLoops.*ReadsItsPlaylistBack*` and `CrashLoops.*ReadTheirPlaylistBack*`, which are expected to fail.
