# An origin said that it was repaired while it lacked segments

**Found by:** the review of release 5c03064.

**How it showed.** After a cut or a full disk, `/readyz` was 200 and `copies_missing` 0 for up to 3.6 s too early. With no `fsync` returning for 15 s it stayed so, and `replace-origin` stopped a healthy origin.

**Cause.** Missing copies were looked for every 4 s, a write under way counted as a copy, and readiness ignored the disk and the peers' lead.

**Fix.** An entry lists the objects that its facts uploaded, so files that no playlist names yet count too. Each is missing from the commit until it is synced, but for the first second of its write.
A snapshot is followed by a whole survey. An origin is unready while a write has failed or hung for 3 s, and while it lags: by anything in the first second of contact, and later by over a second.
After a failed write it tries a small one each second, or an idle origin would stay unready for ever.

A second's grace for every object would have left the fault in place for a second after each cut. Our first rule for lag compared with the position first heard, and missed the entry after a snapshot.

The outside check then caught it once more, in about 600 repairs, after a cut of 0.9 s. Messages that the cut had held up arrived first, counted as contact, and showed no lag.
An origin is now ready only on a partner's message that answers one sent since their contact began. The answer can still be as old as a cut that is too short to notice, 300 ms.

**Test.** `Repaired.*`.

**Cost.** About 45 bytes of log for each upload. `copies_missing` is above zero for moments while a third copy crosses a slow link. While 5c03064 leads, its entries list no objects, and only the survey finds them.
