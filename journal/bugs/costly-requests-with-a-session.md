# A session was not limited by what its requests cost

**Fixed in part. Found by** a review of what the manual and the journal admit.

**How it showed.** 400 HTTP/2 connections each showed a session once, and then sent large heads, at 50 Mbit/s in all. A viewer of that port waited about 3 s for each playlist, for as long as that lasted.

**Cause.** [A connection's turns were timed](repeated-header.md) only until it showed a session.

**Fix.** From then on the reading of its requests is timed, but not its replies. A turn ends after 1 ms of that. After two such turns in a row, or 20 ms in all, the connection waits in a queue of its own. It earns back 1 ms a second.
That queue gets up to half of the time while other viewers wait, and not the strangers' eighth, since a CDN or a player that met a pause of the process can be in it.

| The viewer's playlists, on real processes | Time |
|---|---|
| Before | 2.9 to 3.5 s each |
| With only the 20 ms | Up to 3.1 s, and 0.34 s on average |
| With one long turn counting too, until the next turn | 1 to 3 s each |
| With two, until a short turn that reads a request | Up to 3.7 s for the first two, and then under 55 ms |

The third row failed because an empty turn follows each long one. Our first trial showed no harm at all, as its viewer used another port, which has its own share of the loop.

**Tests.** `Strangers.WhoCostMuchGainNothingByHavingASession` was the expected failure. The fix had [a bug of its own](demanding-was-a-promotion.md).

**Cost.** Two readings of the clock for each read. In three alternating runs on a busy machine, a playlist took 15.5, 12.8 and 14.5 µs of processor time before, and 15.7, 14.4 and 14.0 after.

**What is left.** A connection's cost is known only once it has been paid, so many fresh ones still delay viewers, as in the last row. That is the known issue `costly-requests-with-a-session` in `src/net/http/strangers_test.cc`.
Counting by address would shorten it, but would put everybody behind one NAT in that queue.
