# A longer retention was accepted and ignored

**Found by:** the review of release 5c03064.

**How it showed.** `retention` went from 10 s to an hour, `reload` succeeded, and a later segment got 404 after 30 s.

**Cause.** An event took its whole policy when it opened.

**Fix.** A longer `retention` changes no playlist, so the channel's note holds it from the next playlist on, and expiry reads it there. It lasts beyond the event's end.
A shorter one [waits for the next event](settings-wait-unannounced.md).

At first `status` still warned that the longer one waited, and a backup's segments were kept for the old time.

**Test.** `Keeping.ALongerRetention*`, `WaitingSettings.OnlyAShorterRetentionWaits`.

**Cost.** None.
