# Fetching a segment while the origins agree

## The problem

With regions 70 ms apart, a segment's playlist was acknowledged 320 ms after its upload, and a blocking reload had the segment only at 515 ms.
All that time was spent waiting, in turn:

| After the publishing commit | ms |
|---|---|
| The site's shield asks the keeper, which is in another region for two sites of three | 70 |
| The relay waits for its cell's requests, beside the fetch | 0 to 25 |
| Its word reaches the leader | 35 |
| The [release](releases.md) waits for the entry in flight | 35 |
| It is committed | 35 at a follower, 70 at the leader |

These are counted from the code and the distances. Only their sum, 195 ms, was measured. The limit for this part is zero: the bytes are known a copy and a commit before the playlist is.

## The options

| Option | Verdict |
|---|---|
| Release at once to a site whose fetches have been prompt | Not built. The link is idle between rounds, so the round that first meets a halved link is always released after a prompt one. That is [the bug](bugs/halved-links-stall.md) that releases cure |
| Announce an upload in the entry that records it | Not built. That entry is committed only one round before the playlist's, so the site's word would come too late, and every edge would get every channel's announcements |
| Only the leader announces | Not built. Far shields would begin 35 ms later, and a leader that the encoder does not send to knows no file names |
| Each region fetches from its own origin | Not built. It saves 70 ms that are now hidden, and costs three origin fetches where the bound is one |
| A relay names the checksums that it has | Not built. That is 400 bytes for eight channels, in each of the 130,000 reports that an origin hears in a second from 1,000 sites |
| **Each origin announces beside the log and numbers its announcements, and a relay names ranges of those numbers** | Chosen. A report grows by about 60 bytes, however many channels the site watches |

## The design

- **The origin guesses the track** from the file's name, as it does for parts. It remembers the last uploads of each channel, and looks up the names of each track's last two segments by their checksums.
  So the ledger is unchanged, and a source that stands by is never announced. A wrong guess costs a fetch: the leader counts an announcement only if its track is the one that lists the bytes.
- **Announcements ride in the frames of the timeline's streams.** A shield gets all. A cell's first relay asks with a 64-bit mask of its channels, and other edges get none.
- **Nothing is pushed.** A keeper fetches only when a relay asks, and only what it has itself heard announced. So an edge still cannot make a shield ask an origin for anything that it likes.
- **An announced fetch has one source and no hedge.** Its origin may have the only copy, and die. With hedges, the keepers would spend all four fetches of the bound before the encoder had sent the segment again.
  A fetch that fails waits silently, since a refusal would be remembered for half a second. Once the segment is listed, the same fetch goes on with its whole route, and its timeouts count from then.
- **A keeper waits for its own region's origin,** or for two copies. Otherwise that origin would fetch from a peer what is already on its way to it.
- **The leader ends an entry with a release** that may name that entry itself. This is a new rule for applying entries, so it needs level 3, and so do announcements.
  A site gets the entry's slots if it has each by some origin's number, or if its mask lacks their channel. Sites that say nothing share the entry of the first that is ready, as before.
- **A follower passes its number on in the upload's fact.** So an encoder that sends to one origin gains too.
- **The old way remains** for everything else: stand-ins, a new init segment or key, parts, a late word. Its fetch is then usually done already.

### Where the last round is no guide

A relay fetches the tracks that its cell wanted in the last two rounds, and vouches for the others without fetching them. After a ceiling is raised, that would release a rendition that has not crossed the link for minutes.
So a relay takes no announcements while its site or any ISP has a ceiling, while its link is full, and for 15 s afterwards.

A channel that a site has not fetched for 15 s is not in its mask, so that site gets its next segment at once. Before, that happened only if it had fetched no channel at all.

A release for an entry that is still under way may be committed by the next leader, which may have put other slots at that position. Those are then listed before they are fetched, once. No playlist goes backwards by that.

## Gains

Three regions 70 ms apart, each with an origin, two shields and a site of three edges, and 51 channels sent to all origins. All processes shared two cores of a machine whose load average was over 100, so every figure is too high.
Medians in ms, of alternated runs:

| From the upload until | Before | After |
|---|---|---|
| The playlist is acknowledged | 490, 445, 551 | 475, 454, 492 |
| A blocking reload has fetched the segment | 763, 717, 928 | 479, 475, 531 |
| A polling player has | 880, 775, 1,012 | 534, 542, 594 |
| **The blocking reload, after the acknowledgement** | 273, 272, 377 | 4, 21, 39 |

One earlier pair, on a quieter machine, had 360, 571 and 640 before, and 373, 362 and 447 after. The early fetch was not measured without the release in the same entry.

The origins' loops took 0.40 to 0.45 cores together before, and 0.43 to 0.46 after. A shield took 0.038 and 0.043, and edges the same as before. With 256 channels two cores were too few for either program, so that cost is not known.

On one machine, one kick-off each had a median of 96 ms before and 58 after, and a p99 of 418 and 360.

## On full links

In virtual time, three staggered channels and four shields with links of 15 to 85% of their use: the slowest segment of each of 60 seeds took 0.9 to 2.0 s without announcements, and 0.9 to 1.8 s with them.

On real processes `shield-links` is **not settled**. Played alone on the two busy cores, it stalled 14 viewers in one run, with a slowest segment of 4.7 s, and that run's logs were lost. Three more runs had no stall, and p99s of 1.3 to 1.6 s. Two without announcements had 0.9 and 1.3 s.
With four runs at once on those cores, seven of eight stalled with announcements, and seven of eight without.

## What failed

- **The first serial was random.** That one draw changed every test's sequence in virtual time, and `AReturnThatCannotSucceed…` crashed, most likely as it takes for granted that the third origin does not lead. The serial now comes from the clock.
- **Every entry released its slots to the sites that say nothing,** so that an unwatched cluster needed no releases of their own. Five tests of a second origin's restart then failed, three of them by 558 ms against 520.
  Those have no sites, so only their entries had changed. I did not find which wait that adds. A leader that hears no site now waits as it used to, which also gives a site that has just begun to watch the time to say so.

## What stands in the way

- **A polling player** waits for a [proof](proof-for-every-answer.md) with each request, and so sees a new segment half of a proof and a pause later: about 60 ms.
  The proof takes a round trip to a second region and half of a shield's 25 ms between probes. Shields that probe early could save about 10 ms of its 91 (reasoned only), but the origins would answer several times as many probes.
- **The site's word needs 110 ms** (counted): 70 for the keeper's region and back, and 35 to the leader. A playlist that is proposed sooner than that is released by a later entry.
- **The kick-off's p99** is the one round in forty at which the leader is killed. That round's upload took 455 ms to be acknowledged, and the segment was at the last edge after 430. The other slow rounds came with pauses of the audience itself.


[The checks of this change together with pipelining](pipelined-commits.md#together-with-announcements) came last.
