# One start-over through large pages killed an edge

**Found by:** an independent tester (a model) of the origins.

**How it showed.** With 3,840 date ranges of 4 KB in force, each page had 45 MB. One `?start=0` ended an edge that had 1 GiB.

**Cause.** A reading fetched and held all its pages, beyond the page cache's limit.

**Fix.** A reading [reserves each page](../memory-charges.md) before it asks for any. If they do not fit, the playlist gets 503.

**Tests.** `PageReader.ReadingsShareRoom*`.

## The start-over then got 503

**Cause.** Each page still repeated the ranges in force, so that a playlist could begin there after earlier pages had expired. 45 MB of uploads became 900 MB of pages.

| Option | Verdict |
|---|---|
| Refuse the uploads | Ranges expire only as segments are added, so the channel would never resume |
| Drop ranges beyond a size | They were acknowledged |
| Keep a range only in the page where it begins | That page expires first |
| Share equal ranges in a cache's memory | The origins' disks and the downloads stay as large |
| **Keep it in the page where it ends** | Chosen, and the only one built. That page outlives all that need it, and until then the state has the range |

**Fix.** A page that would repeat over 64 KiB leaves out the ranges that outlast it. Each page's reference says how far back the ranges reach that end in it, so a playlist reads only the later pages that it needs. A segment's lookup reads none.
Smaller sets are still repeated. Otherwise an edge that is cut off could lack the page to which a cached clip's range had just moved.

**Tests.** `Archive.ManyLongDateRangesAreNotRepeatedInEveryPageAndOutliveTheirOwn`, and `Archive.SealingChangesNoPlaylistAndNoObject` with both kinds of page.

**Cost.** Three stored fields. A track keeps 4,096 markers, and drops those that end first beyond that. Such a range now also leaves the head of clips that begin after its segment, where a sealed page had kept it.
