# "Came too late" for a segment that had not

**Found by:** the review of release 5c03064.

**How it showed.** An unnamed packager restarted quickly, and sent its segment and playlist to different origins. The playlist got 409 at once. Once the rough oracle judged refusals,
3 to 42% of broadcasts with a fault had a "came too late" for a playlist whose segments were all published.

**Cause.** Other origins' files counted against a run only for a route that was new to it. And every unpublished file under a listed name, whoever had sent it, was called late.

**Fix.** New bytes count by any route. A file from before the sender's life is no reason to refuse. Where it may be the sender's, the refusal says that it is in doubt, and gives the URL that names runs.

**Test.** `Unnamed.AQuickRestartMayList*`, and "untrue refusal" in `Rough/*`.
