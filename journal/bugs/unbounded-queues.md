# Two queues of a cache had no bound

**Found by:** a design review.

**How it showed.** By reading.

**Cause.** `CatchUp` kept every entry during a download of up to an hour. `ArchivePlaylists` kept a state and an excerpt for every range that viewers made up.

**Fix.** A download fails, and begins again, once its entries are 64 MiB ahead of it. A playlist that waits gives up its excerpt, and makes it again at its turn. Beyond 1,024 on a loop, new ranges get 503.

**Tests.** `Snapshots.ThatDoNotCome*`, `Sealed.MadeUpRanges*`.

**Cost.** A playlist that has waited makes its excerpt twice. Counting excerpts by bytes was dropped, as they share most of their slots, so a dozen ordinary ones would have passed any small limit.
