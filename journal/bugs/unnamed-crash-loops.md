# Unnamed crash loops

**Found by:** sweeps of rough broadcasts, after [the fixes for late discontinuities](late-discontinuity.md). **Partly open,** as `unnamed-crash-loops`.

## A rendition stayed a segment out of step

**How it showed.** In seed 610000263 of the rough proxy setting, a rendition that had nothing listed from the first process began with the last one's segment beside the first one's, and stayed a number ahead.

**Cause.** The proxy held the first process's playlists until the second had begun, so that rendition's first playlist, which was the second process's, joined the first run.
Its numbers came from the clock and fitted no sibling's, so the track was given a family of its own. It published nothing there, and no later run brought it back.

**Fix** (`undo_parting`). A track that is alone in a family with no rows, and has never published, is placed afresh when a later unnamed run lists it, unless another run may still supply it. Viewers have seen nothing of such a track.

**Cost.** None measured. The rule applied in none of 1,600 fresh broadcasts behind a proxy, and 74 times in 1,800 runs of `RandomPackagers`, which all passed.

**Tests.** `CrashLoops.ARenditionThat*` and `RareBroadcasts.AnUnnamedCrashLoopLeavesItsRenditionsInStep`, which failed without the fix.

## Restarts that read their playlists back

**Open.** The rough packager can now go on with the last process's playlists, as `append_list` does on local files (`Setting::reads_back`). Each row is 1,000 broadcasts, with a restart every few seconds.

| Network | Broadcasts with a finding | Segments that came in time and were not listed |
|---|---|---|
| Healthy | 23 | 20 of 47,958 |
| A bad link | 49 | 99 of 42,292 |

Before [a fix for init segments](init-segment-goes-back.md) the segments were 56 and 499.

- **The wrong init segment,** on a bad link. In all 12 broadcasts that were read, the restart's own was lost, or came after the segment was listed.
  One process that keeps its init segment across a late discontinuity sends the same, and to refuse that would stop ordinary ad breaks. No fix was tried.
- **Lost segments,** with no fault. In the one that was traced, each process makes one segment and sends each request to any origin. Its end marker passes for a copy's playlist,
  and the origin with two processes' init segments for a copy that is ahead. So the segment is refused. No fix was tried.
- Most other findings are a slow reply or a refusal. In those that were read, the playlist lists a segment that the process before had made but never listed.

**Tests.** `CrashLoops.*ReadsItsPlaylistBack*` and `CrashLoops.*ReadTheirPlaylistBack*`, which are expected to fail.
