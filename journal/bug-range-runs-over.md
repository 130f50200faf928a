# A range can list segments outside it

**Found by** a second reader (a model) of the tests. The check for broadcasts whose timestamps run on through discontinuities had demanded only that nothing is missing.

**How it shows.** In 5 of 100 generated broadcasts, a range lists a segment that lies outside it both by its discontinuities and by its timestamps. In each, the first such segment was the playlist's first or last.

**Cause.** Not traced. It is probably the widening by which [clips keep their sound](bug-dash-long-audio-at-a-discontinuity.md) between two renditions' tags.

**It is open,** as `range-runs-over`. `UnevenBroadcasts.ListNothingOutsideARangeThereEither` expects the failure.
