# An origin could not catch up with a large timeline

Found by: a second reader of [the caches' limit](snapshot-without-limit.md) (the 2 GiB), and by reading on from there (the rest).

**How it showed.** An origin that needs a peer's journal stayed unready for good, and said only "catching up". The documented limits allow that: 256 channels of six renditions with a `retention` of 24 hours
are 66 million segments, about 6 GB. At the default retention, tags alone may add 64 MiB to a channel in 10 minutes.

| Cause | Fix |
|---|---|
| A reply over 2 GiB was refused, and one that took over 10 minutes was cut | Only memory limits it, and only silence ends it. A source that hangs half way is left after 3 s, where each gigabyte had earned it 17 minutes |
| An origin is silent while it reads and stores a copy. Its peers then dropped all but `log_history` of their entries, so it needed the next copy, and so on | What a peer lacks is kept for as long as it is less than the journal, in contact or not |
| Messages from before the copy was installed asked for another | They are told by their echo |
| **A field over 4 GiB was written with its length cut to 32 bits.** Each origin would have compacted its journal into one that it cannot read, under a right checksum | Lengths have 64 bits. Shorter fields are encoded as before |
| A peer that was just replacing its journal encoded its ledger on the loop | It answers 503, and is asked again |
| Nothing said why a copy failed | The log and `tidewave status` do |

**Tests.** `LargeJournal.*` (ten copies and no end before), `HugeJournal.*`, `Codec.AFieldMayBeLongerThanFourGibibytes`. The last two count bytes that they do not hold.

**Cost.** While an origin is away, the other two keep up to a journal's size of entries in memory. Earlier releases cannot read a journal over 4 GiB, as they could not read their own.
