# After a restart with another ladder, a video playlist listed sound

**Found by:** a tester of the packagers, with real ffmpeg. Release 5c03064 does the same.

**How it showed.** The `dash` muxer numbers its playlists by stream, so the sound's comes after the last size. After a restart with a size more or fewer, one viewer playlist listed pictures and then sound, or the reverse: 7 of 7 runs.
Older sessions had no sound for the rest of the event, and nothing ended, so no player joined anew.

**Cause.** A track is known by its playlist's path. The check for another codec compared only variant with variant, so it missed a track that moved between the variants and the `EXT-X-MEDIA` lines.

| Option | Outcome |
|---|---|
| Follow the sound to its new path, in the same event | Reasoned only. It would keep players going, but tracks would need a second identity in every part of ingest |
| A new event when a track moves between variants and alternatives | Reasoned only. ffmpeg offers its sound as both, or as one, by version and options |
| **A new event when two masters give a track no type in common** | Chosen. It is the rule for another codec, with the same limits |

The first version took the master that is made for a lone playlist to offer pictures, so a radio stream's late master ended its event. That master now tells nothing.

**Tests.** `NumberedPlaylists.*`, of which the three that demand a new event failed before.

**Cost.** Players must join anew after such a restart.

**Limits.** As for a codec, it needs *format 4*, a named run, and a master that comes in time and has `CODECS` or `RESOLUTION`. An unnamed run's master may be a dead process's, so it ends nothing: that is `unnamed-other-playlists`, for which no fix was tried.
