# Copies from a NAT pool stopped at a new init segment or key

**Found by:** a tester of packagers and players.

**How it showed.** A named run went to all three origins, each request from one of eight or more addresses. After its init segment or `SAMPLE-AES` key was replaced, playlists got 412 until the run ended.

**Cause.** Each pair of an origin and an address counted as a copy with an order of its own. The routes that had brought the old content never brought the new, so neither was shown to follow the other.

**Fix.** `pools.cc`. Addresses cannot simply be ignored, as two copies may go to one origin. They become one route at an origin once a rendition's playlists and segments have come from three addresses, or three of
a playlist's segments from another than its own. That holds only while no segment has come there twice for 30 s, and no address has listed less than another. What the addresses had brought is merged.

A first form was content with one such segment, and looked for copies only in the playlist at hand. Two lossy copies at one origin then got a wrong content in 6 of 300 broadcasts. They now have the same
counts with the rule as without it, in 1,500.

Unnamed runs with a source in the URL had the same fault (2,217 refused in the table's second column, now 31), and one more. They ignored a first replacement from a new address, as a second encoder's,
and listed the old content: in 4 of 300 broadcasts from two addresses, and in 8 from eight once pools were merged. It now counts if it comes to an origin that the run has used.

**Test.** `AddressesOfCopies.*`, `Pools.*` and `Routes.*_pool`. The figures are from before the addresses of earlier playlists counted, which a window of one segment needs. Segments refused, of 4,800 in 300 broadcasts that replace their content every one to four segments from the start:

| Addresses | One origin | Three origins | Each request to any | Failing over |
|---|---|---|---|---|
| 8, before | 74 | 2,106 | 311 | 187 |
| 8, now | 0 | 16 | 195 | 28 |
| 2, before | 0 | 325 | 30 | 13 |
| 2, now | 0 | 124 | 30 | 13 |

**Cost.** Two encoders that give one source, no run and one origin were told apart by address, though the manual says that it does not count. The second one's init segment can now pass for a replacement.

**An untrue reply to a copy that differs.** Found by the rough packager's `diverged` setting, in 55 of 3,000 broadcasts with eight addresses and 658 with two. The copy went back, and sent other bytes from one address
and its playlist from another. That one had once brought the published bytes, so it got 200. Now an unpublished upload at the same origin may be the playlist's own, unless its address has sent that name since,
or has brought the run's newest segment and the name is an older one (`may_be_from_its_pool`). The same seeds give none. The cost: a good copy that shares an origin with one that differs can get 409, though its
segments are published. The test is `RareBroadcasts.ACopyThatDivergesBehindAPoolIsRefused`.

**What is left** is `copies-from-a-pool`. Until an origin has seen the pool, a replacement may be refused: 7 of 9,600 segments for copies that replace their content from the start, and more where each origin sees
only some requests. The first requests from a pool are also those of several copies at one origin that lag and lose requests. For those, the last upload is not the meant one, and the first form of the fix,
which believed in a pool sooner, listed a wrong content in 6 of 300 broadcasts. So the refusal stays.
