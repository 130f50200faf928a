# A clip between two renditions' discontinuities can lack one of them

**Found by** a second reader (a model), in `UnevenBroadcasts` seed 330897. Two of its causes are fixed, and the rest is open.

**How it showed.** The clip ran from 56.36 s to 63.36 s, which was all that the first variant had between two discontinuities. Three renditions had both of theirs sooner, and listed nothing. The clip's master then left them out.
The check could not see that, as it passes over slots on which tags and timestamps disagree.

**Causes.** A clip goes by discontinuity sequence, and [takes media from beyond a rendition's tag](dash-long-audio-at-a-discontinuity.md#clips) only if that runs on. Two conditions were narrower than they had to be.

- **The init segment had to stay the same.** HLS needs no discontinuity for another, as lowering shows, and an MPD begins a period there. Now it is enough that the two can be spliced.
- **A clip that ends at a discontinuity had no instant to end at.** That happens when its `end` lies in a jump of the dates. It now ends with the variant's last segment.

Two of the three renditions now have the clip's media. The third had its tag 18.6 s before the clip's end, which is beyond the stated 15 s.

**Tests.** `ClipPlaylists.HaveTheirSoundThoughItsDiscontinuityBringsAnotherInitSegment` and `ClipPlaylists.ThatEndInAJumpOfTheDates*`.

## Two more, from the sweep

12,000 broadcasts whose timestamps run on showed two faults that were there before.

| Seed | How it showed | Cause and fix |
|---|---|---|
| 10873 | A range's playlist lost its end marker, against promise 3 | A variant's late tag brought older slots into the clip, and one of those then decided its end. Such a slot now counts from when the tag came |
| 10686 | One variant went on 13 s beyond the others | The end has the latest run time of all cuts in earlier sequences. A cut just before a tag was taken to be in the sequence after it |

With all four fixes, seeds 1 to 16,000 have no finding, nor have 8,000 fresh ones from 500,001. A third of them had entries that state no times.

## What is left

A rendition still lacks the media between its tag and the variants', and a clip that lies wholly there lacks the rendition, if:

| Case | Why |
|---|---|
| A gap that is no silence stands at its tag | A gap has no timestamps. The next segment would tell, but the clip may have been closed by then |
| Two of its tags lie between | Crossing several was built. It listed a surplus segment in one of 600 broadcasts, and was dropped |
| Its oldest segment lies beyond the tag | Nothing shows that it runs on |

Ingest keeps renditions' tags within about a segment of each other, by reading, so real clips seldom meet this. The generator does not. Of its seeds 1,001 to 2,000, 142 had such an empty rendition before, and 86 have now, those beyond 15 s included.

**Test.** `ClipPlaylists.HaveTheirSoundThoughAGapStandsAtItsDiscontinuity`, as an expected failure.
