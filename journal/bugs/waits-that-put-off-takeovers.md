# Waits that held up no encoder put off takeovers by 30 s

**Found by:** independent testers (models) of the origins and of the core.

**How it showed.** The main encoder died beside a live backup, and the playlist stood still for 33 s, while one follower heard no peer. With that follower on a narrow link it was 6.5 s. Another channel's backlog also delayed a takeover by 30 s.

**Cause.** The leader adds the time that origins keep uploads waiting to a channel's deadlines. Three kinds of wait counted that had cost the encoder nothing.

| Wait | Now |
|---|---|
| At an origin that has not joined, or has no contact both ways | Ignored |
| Of an upload that another origin has listed already | Counts only as far as a second origin is slow too |
| Of a request behind earlier ones on its own connection, which counted for all channels | Counts for the others only from when the request before it was answered |

On real processes the playlist then stood still for 2.7 s beside the deaf follower, as with a cut both ways.

**Tests.** `KeepingUp.ABackupTakesOverInTime*`. Without the fixes all three stand still for 23.6 s, until they end.
