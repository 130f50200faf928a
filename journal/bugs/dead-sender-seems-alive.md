# A dead process's upload passed for a live one's, if its close came after it

**Found by:** a developer (a model), by reading.

**How it showed.** By reading. On a connection that is kept open, a request counted as sent on arrival unless the sender had closed. A dead process's kernel sends a lost request again, and the close can follow
a round trip later. Only playlists that were a second overdue waited for it. The rough simulation always knew of the close at once. With it 40 ms late, 149 of 6,000 broadcasts were wrong.

| Tried | Result |
|---|---|
| Overdue files wait for the close too | 54 of 6,000. Another origin then answers for a file that it does not know of |
| They are entered at once as in doubt, and again once proved. "Overdue" goes by the shortest of three pauses | 46 of 6,000. A first request that was held, or a shorter hold, is not overdue |

**Fix.** No guess at which requests were held up. Each on a kept connection is in doubt for two of that connection's shortest round trips, and an overdue one still for 250 ms. A playlist waits for that.
A file is entered and answered at once, with the last time at which its sender was proved alive, and entered again if the connection stays open. An overdue master does not wait.

The first version left the doubt to a timer. On real processes a playlist could take longer to read than two round trips, and was then dated before the timer fired. Outside seed 250 showed that as a 409 with no fault.

**Test.** `Unnamed.AFileThatOutlivesItsProcessOnAnOpenConnectionIsNotTheNextRuns`, `Unnamed.APlaylistThatTakesLongerToRead*`, and the rough setting `lingering`.

**Cost.** An unnamed run's playlist on a kept connection waits two round trips, up to 250 ms. Where that outlasts storing, each of its files takes two entries in the log.

**Limit.** If the close is lost again, or lies behind a further request that is, the sender still seems alive.
