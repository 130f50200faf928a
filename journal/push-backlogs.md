# What a backlog did to `tidewave push`

**The problem.** `RandomEncoders` plays encoders with random habits through `tidewave push`, under faults, and demands every segment in its
place. CI plays 40 seeds. The long sweep of 2,000 failed 33. Each had a gap or a stand-in for a segment that the origins had been sent.

**A wrong guess.** 300 seeds had passed a few commits earlier, so this looked like one regression, in the header that vouches for a run's number.
A trace of the spool's requests showed four causes, and that header was none of them.

| Cause | Change | Seeds that still failed |
|---|---|---|
| After an outage, one rendition's backlog ran through two discontinuities before another's first playlist came. That one was then put at the *newest* discontinuity | It goes to the first since the pause | With the next row, 3 of 2,000 |
| The spool let one rendition lead by 3 s, and an origin gives up on one that lags by 2.5 s | A playlist never overtakes what the encoder had finished before it. The constant is gone | |
| An outage began between two renditions of one round. The origin stood in for the second after 2.5 s, though the whole source was silent | No stand-in while every rendition of the run is overdue | 2 of those 3 |
| When the link returned, the first playlist to come made that stand-in due at once | The wait begins again when the run does | With the next row, 1 of 3,000 |
| A lagging origin got its copies after the end marker, and took them for a restart, which put off the end | A run that vouches for its number cannot restart under it | |

The last seed was of the first kind again, with the renditions over a second apart. A second patch would have been another timing rule. The rule
exists for restarts that read their playlist back, and a run with a vouched number has none, so there the discontinuity counts decide alone.

**The trade in the third row.** With the stand-in, viewers of the second rendition rode out an outage of up to 6 s, like everybody else. Now they stall
after 4 s, if it began within the few milliseconds between two uploads. In return the recording lacks nothing. A fault may cost time, but should not cost a
segment that cannot be made again.

That change had a cost that went unseen at first: an encoder that died between two renditions had its last stand-in wait for 30 s. The wait is now
shorter where the segment was not yet due. It also brought out one more wrong seed of an unnumbered crash loop.

The new order at first made playlists wait for the master too. A master that was still being sent again after an outage then held up two renditions until they were
given up, in 1 of 2,000 seeds. It no longer counts.

Seeds 3439 and 3727 ended 5 s after a lagging origin's last copy. The table's last change knew only the ending run's own files, and these were of the runs *before* it.
A vouched number that is not above the ending run's now puts off no end. The spool, which reported origins that had fallen behind, was not at fault.
