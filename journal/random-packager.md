# The random packager

It drives the ingest rig with several encoders and renditions, lengths that change, gaps, keys, slates, losses, restarts and orders. It does not judge what is listed.
It fails if a decision throws or never ends, if a record is too large, if an entry changes, if a deleted object comes into use, or if the channel cannot be taken down.
CI runs 40 seeds for each of three kinds of numbers, also under the sanitizers, and a fuzzer makes its choices for 20 s.

On its first run beside the new way of lining renditions up, 4 of those 120 broadcasts never settled: a whole ladder left its family for a new one, again and again. The budget
kept each record short, so the test only took very long. It now fails when a channel has been behind for 10 s. A ladder with nothing to leave now moves only its misfit.

Its first long run under the sanitizers found two more, both in unreleased changes. With `operator_ends` and `format` 1 or 2, a discontinuity freed the event that the next line read
(`Crashes.AnOldFormatsDiscontinuityFreesNoEventThatIsBeingRead`). No other change to the timeline is followed by a read of an older pointer. And an unnamed rendition that was numbered far below its run's first
overflowed its age after a pause (`extreme`, seeds 15 and 21).

After those, 2,400 broadcasts under ASan and UBSan took 64 minutes of processor time and found nothing (seeds 100000 to 100489, and 200000 to 200309).
