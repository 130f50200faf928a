# After a cut that outlasted the spool, a rendition lost all that push still held

**Found by** an independent tester (a model), who cut Shaka Packager's uplink for 330 s. Push dropped the oldest 30 s, as it should. The other five minutes of video became gaps, as did all that was made while they were delivered.

**Cause.** The playlist still listed the dropped segments. The first of them has no file, and so no timestamp, and it came five minutes late. That passed for a pause of a feed with no clock.
Whichever rendition came second then saw the other far ahead, and waited for its own backlog to end before it took a place. Every later entry waited behind it, and the wait for a lagging rendition ran out first.

**Fix.** Push says how long it has held a playlist. An entry that its sender had in time has had no pause, however late it comes (`start_after_pause`).
Placing it by a later entry's timestamp was considered, and would not help media that cannot be read.

**Test.** `PushWithSound.DeliversWhatItHoldsThoughItsPlaylistsListWhatItHasDropped`. Its first form looked only at the pictures, and passed without the fix: there it is the sound that comes second.
On real processes, viewers then lacked nothing that push had held, and the first picture came 3 s after the cut (one run).

**Cost.** None.
