# The client library

The problem: one silent edge froze hls.js for 22 s and dash.js for 17, and Chromium's own player never played again. A machine that is silent can tell nobody, so only the player can notice in time.
[The rules](../docs/reference/client-rules.md) are the result.

## Remedies without a library

These were measured on 0.4.0, with the rig below, in one or two runs each.

| Remedy | Result |
|---|---|
| Timeouts of 1 s in the player | Shaka Player no longer froze. hls.js still froze for 16 s at a silent edge, and dash.js then stopped even at a slow one |
| `hold_back = "14s"` | About 7 s less, for 8 s more delay. Whoever stopped still stopped |
| Steering every second | Helps hls.js at a silent site, and at nothing else. Steering judges whole sites, and cannot see a broken path |
| More addresses for the name | Nobody tries the second while a request hangs |
| Another machine takes over the address | Cures those who are between requests. Chromium stops if one is under way |

A prototype, as a service worker that was told its backups, froze in 0 of 149 trials, against 124 of 187 without it.

## What real players do

A real cluster over TLS, each edge in a network namespace, all on four cores. A site is two edges under one name, 20 ms from its viewers, and two backup sites are 80 ms away. *Slow* adds 600 ms and 10% loss each way.
The top rendition has 0.9 Mbit/s. Cells are seconds frozen in the next 30 s, from **one run each**, with 20 players at a time. A dash is a trial that did not count, as the player had begun at another site.

| Fault | hls.js | Shaka | dash.js | Chromium | All four, with the library |
|---|---|---|---|---|---|
| Edge killed | 0 | 0 | 0 | 0 | 0 |
| Edge silent | 22.3 | 7.9 | 16.9 | 25.3 | 0 |
| That, and its address moves after 2 s | 2.4 | 0 | 0 | 0 | 0 |
| Edge slow | 0 | 5.0 | 2.7 | 7.0 | 0 |
| Site killed | 0 | 0 | 25.3 | 26.0 | 0 |
| Site silent | 0 | – | 25.1 | 25.3 | 0 |
| That, and another site takes its addresses after 2 s | 0 | 0 | 0 | 0.3 | 0 |
| That, with a request under way | 0 | 7.2 | 1.2 | 24.0 | 0 |
| Site slow | 5.0 | 0.3 | 3.8 | 7.3 | 0 |
| Site silent only towards its viewers | 22.5 | – | 25.6 | 25.4 | 0 |

With the library Chromium had the service worker, and the others their adapters. A fault cost a player 0 to 6 further requests, and up to 5 pings. That column was measured before the fix for going back and forth, below.

| With the library, one run each | Trials | Frozen |
|---|---|---|
| 6 Mbit/s, paid and bound: no fault, silent edge, silent site, slow site | 16 | **hls.js for 4.7 s at the slow site.** See below |
| The same after the fix, with a slow edge in place of the silent one | 16 | 0 |
| Low latency, hls.js and Shaka: no fault, silent edge, and silent, slow and killed site | 9 | 0 |
| Eight busy loops on the four cores: no fault, silent edge, silent site | 12 | 0, and no false alarm |
| hls.js, Shaka and dash.js under the service worker: silent and slow, edge and site | 12 | 0 |
| Eight players on one link of 4 Mbit/s with a 300 ms queue: no fault, silent site | 3 of 8 counted | Chromium for 0.3 s. See below |

`library.test.mjs` ends the service worker before its site goes silent. Byte ranges ran only in virtual time, apart from Chromium's range of everything.
Not run: Safari, Firefox, ExoPlayer, AVPlayer, cookies, a viewer who really changes network, another CDN with a real player, and more than four players a site.

## Three runs of three

The rig above was a script outside the project. `tests/long/players-in-faults.test.mjs` is now its test: each fault has a cluster and a network of its own, and fails if a video's clock stands still between two looks 100 ms apart.
All runs were on a quiet machine of 32 cores. The program was the same in both series, and only the test's set-up differed.

| Series | Run | Ten faults, four players with the library | Stock hls.js, silent edge | Stock dash.js, killed site |
|---|---|---|---|---|
| First | 1 | 0 s in 36 trials. One fault was not played | 0 s in 24 | 0 s in 4. One case was not played |
| | 2 | 0 s in 36. One was not played | 0 s in 24 | 0 s in 4. One was not played |
| | 3 | 0 s in 24. Four were not played | 0 s in 24 | Neither case was played |
| Second | 1 | 0 s in all 40 | 0 s in 8 | 0 s in 8 |
| | 2 | 0 s in all 40 | 0 s in 8 | 0 s in 8 |
| | 3 | 0 s in all 40 | 0 s in 8 | 0 s in 8 |

**The first series failed in its set-up,** before any fault: some player was not at the edge that was to fail, and would have passed for nothing. The test now replaces such a player, and says so.
In the second series that was 10 of 178. Each had been at a backup site from its first segment. Why a nearly empty edge sent them there was not traced. All players share one address, so the limit on one client's sessions is the suspect.

Beside the first series, in its three runs:

| Test | Results |
|---|---|
| `region-silent`, on eight cores | No stall among 12,000 viewers, of whom 1,737, 1,739 and 1,741 were in the silent region. 1.14% more requests in each. Their longest wait was 1.08, 1.06 and 1.06 s |
| `library.test.mjs`: the packed package, in a project outside the checkout, through a silent site | Passed three times. Pictures are 0.1 s apart, and none was shown for over 0.2 s |
| `steering.test.mjs` | Passed three times, likewise |

## Not built: a higher share for edges whose viewers have the library

In a simulation of 0.4.0 with a model of the library, an edge that admitted 88% of its capacity had a stall in 4 of 360 ordinary runs, against 3 at 70% without the library, and 55 at 88%. With the library in half of the players, 85% gave 14.
That model gave the other site room and had no retry budget, so it is an upper bound. It was not run again, nor on real processes, and sessions do not say whether they have the library. So the share does not depend on it.

## What went wrong

**Back and forth.** In the 4.7 s, hls.js made 9 failovers among three sites and spent its whole budget. Two further trials, with a trace, did not show it again, so the cause is from reading the code:
any right answer put an ejected site back in use, and hls.js always has a blocking reload under way at the site that it has just left. That does happen in virtual time, and now only a request that began after the ejection counts.
The property tests had missed it, as their viewer makes one request at a time.

**A congested home link looked like a failing site.** While the eight players downloaded their own scripts, pings took up to 5 s. Each made 1 to 12 further requests before any fault, which leaves little or nothing for a real one, and some moved to a backup.
My guess was that the timeout, three times the *quickest* first byte, is blind to a full queue. With three times the median, up to 1 s, they made 3 to 11, so I took that out again.
What tells the two apart is that a full queue delays every site alike. So once two sites in a row are slow to answer a ping, the library forgets its quick first bytes, and one quick answer brings the short timeout back.
A site that was asked in vain is pinged, or a queue of 1 s would never show a second site. In virtual time, 30 s behind a queue of 1 to 3 s now cost at most 4 retries, where they took all 8. Real players were not run on such a link again.

**Seen, and not the library's:** after a slow edge or site, players of ordinary playlists were still at the lowest rendition 30 s later, though they had left it. Their sessions probably keep their home site's ceiling.

## Choices

| Question | Chosen | Instead of |
|---|---|---|
| How backups are named | A header | The master's variants, which Chromium and DASH do not get, and which name only sites |
| Their order | Other sites, then the site's own edges | Own edges first, which would keep a dead edge's viewers near, but cost 0.8 s more for each edge of a silent site |
| When backups are pinged | Only when one is silent too, or home says that it is stale | All at the first doubt, which would add two handshakes a viewer just when a region has died |
| Checksums without `crypto.subtle` | The browser's Subresource Integrity, on a `blob:` URL, with `Repr-Digest` | A SHA-256 of our own |
| What the core gives a player | One whole, verified body, and progress meanwhile. So wrong bytes are fetched again unseen | A stream, as in the prototype, which can only fail. The service worker still needs one, or players misjudge their speed |
| An ended session | A new token is put into the player's URLs | Loading the player again, which drops its buffer, and differs for each player |
| Failback | Pings ride on the player's requests | A timer, which would ping for ever in a page whose player has gone |
| One file to serve | Forty lines that join the modules | A bundler, as the build's first dependency that runs; or a request for each module |

## In crowds

A browser for each viewer stops at some dozens, so the rehearsal's audience has the rules in C++. A copy drifts, and a list of shared cases checks only what somebody thought of.
So the test runs the real library through 150 random series of faults, records every input and output, and gives the copy the same inputs. Each request, ping, abort and answer must come at the same microsecond.

The copy lacks the rules that hide a wrong answer or an ended session, as the rehearsal is there to see those. Its player neither times out at 2 s nor changes edge, so all that it gains is the library's doing.

`region-silent` pauses a region for 18 s while 12,000 viewers arrive, on four cores at 1% of the bytes:

| Run | Viewers of the silent region | Stalls | Added requests | Their longest wait for a segment |
|---|---|---|---|---|
| 1 | 1,752 | 0 | 1.2% | 1.08 s |
| 2 | 1,754 | 0 | 1.2% | 1.09 s |
| 3 | 1,727 | 0 | 1.1% | 1.06 s |
| 4 | 1,767 | 0 | 1.2% | 1.09 s |

The added requests are retries and pings, over the whole run. A viewer's first connection to another site is delayed by three round trips, and nothing else between viewers and edges is.

## The watch page

An independent tester (a model) found three wrong notices with one cause: the page knew only what its player told it. No player reloads a playlist that has ended, and a browser's own reloads none while it is paused.
So a viewer played 29 s past a take-down. The page now reads its session's playlist itself in those states, and while it is buffering. As an edge answers only with what is current, a playlist that stands still means that the stream has paused.

At a low-latency end hls.js stayed at "Buffering" in 3 of 5 runs that were timed for it. With a part more of sound than of picture, its loaders rested in `IDLE` or `PARSED`, and never reached `ENDED`.
The page's remedy had listed the states of one earlier case. Now it asks only whether the video has run dry in the last segment with nothing being fetched, in two looks in a row.
