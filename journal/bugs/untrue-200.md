# A playlist got 200 though a segment was never published

**Found by:** the review of release 5c03064.

**How it showed.** A segment that never came, or came too late, earned 200 once it was 12 entries back. A playlist with 4,200 new segments got 200 and lost 104.
An end marker in an empty playlist got 200 and was ignored. A good copy that had lost one upload got 200 when a diverged copy's file had filled the place.

**Cause.** The reply was read from the condensed fact, and took an entry whose name was forgotten for published. It also took any bytes under a name for the sender's.

**Fix.** The gateway keeps the whole playlist for the reply. Each feed notes its unbroken span of published positions, which outlasts the names and spares the usual
playlist any look-up beyond its newest 12. What neither shows to be published gets 202, and what came too late 409. More than 4,096 new segments get 403, and the
newest are published all the same, or a growing playlist would be refused for ever. An empty playlist's end marker is passed on. Where a run comes in copies, bytes that only one
other route has brought earn 202.

**Test.** `Replies.*`.

**Cost.** A growing playlist that lists a late segment gets 409 for ten minutes, and 202 afterwards. One that was under way during the upgrade gets 202 once it is ten minutes long.
