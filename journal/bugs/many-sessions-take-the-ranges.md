# One client's many sessions took all places for ranges

**Found** by reading [the fix for one session](made-up-ranges-refuse-others.md), and then shown in virtual time.

**How it showed.** One address made up eight ranges in each of 300 sessions. Another viewer's clip got 503.

**Cause.** The places that a loop keeps were limited for each session, and sessions cost nothing.

**Fix.** An account or address gets at most a ninth of the kept places that others have left. Clients also take turns at having their playlists written.

**Test.** `Sealed.OneClientsManySessionsNeitherRefuseNorHoldUpAnothersRange`.

**Cost.** While 1,024 different playlists wait on one loop, viewers behind one address get 114 more places, and not 1,024. A playlist that is already written costs what it did.
