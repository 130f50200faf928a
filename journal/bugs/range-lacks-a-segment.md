# A range lost a segment

**Found by** sweeps of `UnevenBroadcasts` and `PacedBroadcasts`, in about one of 1,000 broadcasts. The first guess was one fault in `end_at`, but there were three causes. Two more showed in 4 of the next 70,000 broadcasts.

| Cause | Fix | Test |
|---|---|---|
| While a range is on air, sound that is ahead of the pictures is listed by its own time. If the pictures of that media then got a time over 30 s later, the range closed before it, and the entry left its playlist | The closing cut moves behind whatever any track may have listed | `UnevenBroadcasts.KeepTheLastEntryOfARangesSound` |
| A gap's date was never judged. So if a run with a wrong clock lost its first pictures, the gap made the event believe that clock from then on | A gap that is the first of the variants' slots in its run is judged like a segment | `Clips.DoubtAWrongClockWhoseFirstPicturesAreLost` |
| One variant's gap made the cut, within another's 10 s segment. The clip's sound covered under half of that segment, so DASH left it out | An interval that would be left out is tried again, shortened to the clip's cuts | `Clips.HaveTheirPartOfALongSegment...`, `PacedBroadcasts.DashKeepsALongSegment...` |
| Without dates, a lagging variant that is the first to publish leaves a hole in its times. A range within that hole closed where it began, and was empty | A clip has at least the slot that it begins with | `PacedBroadcasts.ARangeThatALaggingVariantsTimesSkip...` |
| Whether a range is over is told without its pages. If its beginning was in one, a rendition that was dropped there, and lagged, was not awaited | The masters are counted from the range's time too | `*.AwaitARenditionThatOnlyARangesSealedBeginningHas` |

The fourth fix first compared places, and so cut clips short where slots have no start and only numbers relate them. `Archive.PlaylistsNeverGoBackwards...` showed that, though not in every run.

**Rejected,** by reasoning. Listing no sound beyond the pictures would make every start-over's audio playlist depend on all variants.
Shortening every interval to the cuts would lose pictures, as browsers drop a segment's frames up to the next key frame if a period begins within it.

**Cost.** Not measured. Closing a range searches for each track's end twice, among the same slots. A range that begins just after a change of renditions also awaits the dropped ones' gaps.
