# Viewers stall when a link above the edges is halved

**Open.** It is the README's `narrow-uplink`.

**How it shows.** A round that is listed as the link shrinks cannot be lowered any more. At one half it takes 4 s by arithmetic, and the reference player has 4.36 s at worst:
4 s of buffer, and the 0.36 s by which fills lead the listing. Real processes, 10% of the bytes, a machine with a load average of about 50:

| Links halved | `delta` | Caught round | Runs with stalls |
|---|---|---|---|
| One cell's uplink, 175 viewers behind it | 300 ms | 4.0 to 4.8 s | 5 of 20, 1 to 5 viewers |
| | 1 s | 4.0 to 4.6 s | 0 of 20 |
| Three cells' uplink, 500 viewers | 300 ms | 4.9, 5.0 s | 2 of 2, 9 and 16 viewers |
| | 1 s | 4.9 s | 0 of 2 |
| Four shields' links, 350 viewers | 300 ms | 2.6 to 5.4 s | 4 of 26, 6 to 20 viewers |
| | 5c03064 | 3.0 to 5.5 s | 1 of 6, 26 viewers |
| | 1 s | 2.3 to 5.8 s | 1 of 20, 17 viewers |
| Twelve shields' links, four cells, 500 viewers | 300 ms or 1 s | 14 s | 4 of 4, 419 to 509 stalls |

The last row is arithmetic too: four copies of the top rendition cross the three links that hold it, and each keeps half of a twelfth of the whole.

For an hour I believed that none of these runs had stalled. My script took the first "N stalls" of the output, which is a line of progress. The figures above are from `result.json`.

**Done.** [Listed segments go first](bug-listed-segment-goes-last.md), and every session now has [the 0.36 s](bug-failover-is-held.md).

**Tried, and not made the default.** A longer `delta` releases every round later, with no new mechanism. At 1 s it cures a halved uplink, but not the shields' links. It also puts every
segment over the guard of 1 s from publication to listing, and every end over its 4 s, since an end waits 3 s first. At 600 ms both would just hold, but 3 of the 46 runs above took longer than the 4.72 s that it gives.

**Left to try.** The origins commit a release of each round about 1.5 s after it, and a ceiling begins at the first round that is not released. That lowers the caught round itself, and an end could be released at once.
It needs a new playlist format, and costs the 1 s guard.

**Tests.** `tests/known_issues/narrow-uplink.test.mjs` plays both halvings and is expected to fail. `scenarios.test.mjs` plays the halved uplink with `delta = "1s"`, and allows no stall.
`ShieldLinks.ThatAreHalved*` holds in virtual time for CI's 32 seeds, and misses the 4 s in 6 of 400. The small scenarios keep their 71% and 80%, at which all five promises must hold.
