# A lost region's viewers stalled in their handshakes

**Found by:** the fifth full count, in which 11,684 of 1.33 million stalled, and then an independent tester (a model) on one machine.

**Mended as far as the backups' processors reach.** The rest is the README's `region-loss-stalls`.

**How it showed.** A region with 9,000 viewers of small segments was killed. They spread evenly over two backups that shared a core, and had room for them. Between 742 and 2,068 stalled, 99% of them in a TLS handshake, while the backups' own viewers waited 0.1 s at most.

## The limit

The viewers notice within 2 s, each with 4 s in hand, and a try lasts 2 s. So the last can still be saved 5.8 s after the loss, and a backup can save as many as its spare time greets in that long.

Tickets do not work across sites, so a guest looked like a newcomer, and newcomers go newest first. That wastes the last second or two: when the arrivals end, it works backwards through clients who are leaving. By that arithmetic, with 1,700 handshakes a second, newest first saves 7,900 and oldest first 9,500.

## The fix

1. **A hello cannot show that its client is playing, but the connections before it do.** While most of the last 16 began with a session's request, the oldest goes first. One that could not be playing within 1.3 s, counting four of its round trips, is passed over. A crowd of newcomers still goes newest first.
2. Guests' handshakes are made in runs of 10 ms while no request waits, so that both they and the requests come in batches.
3. **An edge's `spare` is no more than it can greet in 3 s,** by the time that its last 200 connections took, with their waits for a core, and less those that are queueing. Backups are drawn by `spare`, and `status` and `plan` add it up.
4. A guest's handshake no longer counts as a lasting cost of playing. It had made a backup seem full, and so offer nothing, just while it was taking guests.
5. The library sends no ping to a backup that it has not heard for 20 s, and does not hedge until the request is 1.5 s old. Each had been another handshake, after 0.4 s.

The machine was shared, and a viewer cost 46 µs a second where the tester's had cost 27. So these have smaller loads than the tester's, and are one run each. A handshake took about 0.55 ms.

| Guests who stalled | Of 6,000, beside 4,000 | Of 7,500, beside 4,000 | Of 7,000, beside 6,000 |
|---|---|---|---|
| Before | 876 | | 2,649 and 3,013 |
| Oldest first, passing over at 1 s, in runs | | | 2,124 |
| Oldest first, passing over at 1.7 s | 0 | 1,449 | 1,803 |
| **The same in runs of 10 ms** | 0 | 927 | 1,624 and 1,781 |
| Also before playing viewers, until those have queued for 0.4 or 0.5 s | | 841 | 2,260 |

**1.3 s and not 1.7.** By the arithmetic the later limit saves 7% more. But it leaves 0.3 s for a late client and a slow loop, and beyond that every handshake is wasted. With 7,000 guests beside 5,000, on a machine that had grown slower still, the two could not be told apart:
2,111 and 1,543 stalled at 1.7 s, 2,039 and 1,666 at 1.3 s, 1,383 at 1 s, and 3,636 before. Under 15 handshakes were wasted in each.

**The tester's own load has not passed,** and was never played on a quiet machine. With the backups taking 0.6 to 0.85 cores afterwards, where the tester's took a half, 511, 3,315 and about 5,200 of 9,000 stalled, against 4,286 in the one run before. Two more runs had no verdict, for want of room.
With 5,500 beside 4,000, and 1.3 s, it was 115, none and 568. Without TLS nobody stalled.

With the library, and backups of a quarter of a core, 1,606 of about 3,000 stalled against 1,779, in one run each. Pings fell from 4,774 to 2,048, and hedges and retries from 7,652 to 6,002.

## What lost

**Borrowing the playing viewers' buffers was the plan, and gains next to nothing.** A loop never rested while handshakes waited, so all that can be gained is the work that is put off: the delay times the load. At 0.4 s and a load of 0.4 that is 0.16 s of 5.8. It made segments wait 429 ms, of the 500 that the guard allows.
To borrow a whole buffer, requests would have to wait nearly the 2 s after which players leave.

**A larger reserve** was not built. An edge would have to know whose backup it is, and for how many. It would refuse newcomers for a loss that may never come, where a full count needs 99.9% admitted. So admission is as it was, and the room that is shown is smaller.

## Cost

No places for newcomers. `spare` falls where a handshake costs more than 3 s of playing, as with small segments: an edge that is 20% busy and takes 1 ms for one offers 2,400, whatever its places. At full size a handshake costs about 1 s, and nothing changes.
In a burst of guests, playing viewers wait up to 10 ms longer. A viewer with the library whose site is dead and whose first backup is silent goes to the second after 1.5 s, and not 0.8.

**Tests.** `Newcomers.GoOldestFirstWhileMostTurnOutToBePlaying` and its two neighbours, `Control.OffersOnlyThePlacesWhoseHandshakesFitIntoThreeSeconds`, `Control.GoesOnOfferingPlacesWhileItGreetsGuestsUntilTheyQueue`, and the library's "a backup that is slow to connect gets no ping".
