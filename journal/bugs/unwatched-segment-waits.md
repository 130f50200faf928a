# With regions, an unwatched segment took over 500 ms when a shield had just stopped

**Found by:** an independent tester (a model), after `night-in-regions-library --small` had missed its guard on segment waits in 1 of 8 runs.

**How it showed.** A site lists at once what none of its viewers watch, and a newcomer then asks for it. If a shield stopped at that moment, the wait was 518 to 769 ms.

**Cause.** A timeout is a least time plus three usual fetches, and with regions a usual fetch has one or two trips of 70 ms in it. [An earlier fix](../slow-shields.md) let a late health check cut that short, but in only one of three places.
An edge still waited out its whole timeout for its region's shield. So did the second keeper for the first, because its next source is an origin.

**Fix.** With regions, every cache that fetches for a waiting viewer now uses the check, and sends it after 50 ms and not 100. Once it is late the next shield is asked.
An origin is asked once the keeper has been silent for 300 ms plus three round trips to the nearest origin, which is when the manual has always called it faulty.

The tester proposed asking the origin at once too. That would have saved about 80 ms more (reasoned only), but a keeper that paused for a fifth of a second would then have cost a second origin fetch, where one is promised.

The longest wait of any edge for a round, in virtual time, over 120 seeds. The viewer asks 80 ms after the segment is published.

| | Longest | Seeds over 400 ms |
|---|---|---|
| Before | 500 to 520 ms | 17 |
| After | 320 to 340 ms | 0 |

**That was not enough.** The small night still missed in 1 of 8 runs, with 640 ms in the stutter. (Another run missed in its crowd, with 569 ms, beside other work.) So I logged every slow fetch in a harder case, with TLS, cells and 20 side channels.

The viewer usually *joins a prefetch*, which its own first playlist has begun. Only its own edge learned that a viewer now waited. The relay and the shields went on as for a prefetch, until the request was sent again after 500 ms.
Now a shield treats the whole live end as awaited, and an edge tells its relay by asking for one byte. A shield that has answered one check is also checked again, since a stuttering one may stop in between.

Treating every prefetch as awaited at the edges too would have been simpler. But each relay would then check the shields in every burst, and race them when they are busiest.

| The harder case, one run each | Worst step's wait |
|---|---|
| With the first fix, and repeated checks | 567 ms |
| With all | 372 ms |

Twelve small nights then kept this guard, with 378 ms at most in any step. One of them missed the guard on uploads, on a disk that other work shared.

**Tests.** `Regions.NorDoesOneThatStopsAsAnUnwatchedSegmentIsPublished`, which measured 516 ms before, and `Regions.NorIfTheViewerJoinsAPrefetchThroughItsCell`.

**Cost.** With regions, a fetch that a viewer waits for, or a shield's fetch of the live end, sends a health check once it has taken 50 ms. A shield has at most one open from each cache.
