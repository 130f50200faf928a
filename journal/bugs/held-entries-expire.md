# Expiry cut entries off a playlist that stood still

**Found by** `MediaPlaylist.NeverGoesBackwardsAndListsOnlyWhatCanBeFetched`, on RapidCheck's seed 4019972517033480842. CI uses seed 1.

**How it showed.** One version of a playlist had two texts. It began at 5, and after a `Trim` at 6. Of seeds 2 to 161, with 100 broadcasts for each of the two `NeverGoesBackwards` properties,
7 failed. In each the first number rose by one or two under the same version. None showed a number that fell or an entry that changed.

**Cause.** A playlist reaches up to 8 numbers beyond its window, so that gaps and closing segments that were held back, or came together, are listed once (`with_unlisted_gaps`).
It finds their beginning by the slot before them. `due_trims` knew only the window and the three slots before a gap. So it dropped that slot, or the listed entries themselves.
Sealing was right, as it keeps `kPlaylistContext`.

**Who could meet it.** This is from reading the code, not from a cluster. Only an event with no pages is trimmed, so it needs a `rewind_window` hardly longer than the live one, and either
a `retention` of under about two minutes or a pause in the event's first minutes. The playlist must then stand still, for as long as the retention, just after a run of gaps that fills its window.
The seed's own history cannot come from ingest: its closing segments last 2 s and more, and real ones under 1 s. A long run of gaps in one entry can.
A viewer would see the oldest entries leave early, and their URLs give 404 without the time that RFC 8216 (6.2.2) asks for. Edges could give two texts for one version.

**Fix.** `due_trims` also keeps the gaps and closing segments just before the window, up to `kPlaylistContext`, and the slot before them. Only the leader's decision changes, so stored events keep their playlists.

**Rejected.** Always keeping `kPlaylistContext` slots, as sealing does. It is simpler, but would keep 12 more segments of every trimmed track, and `Expiry.KeepsASegmentForItsRetentionAndAsTheRfcAsks` allows 20 s.

**Test.** The two `HeldBeforeAPause` tests, which both fail without the fix. With it, the three properties of `random_broadcast_test.cc` pass on seeds 2 to 261.
