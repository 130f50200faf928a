# What fresh seeds of the generator found

**Found by** `simulate_ingest`, on numbered and pushed broadcasts that keep the contract. `BroadcastsThatWentWrong.HaveNoFinding` plays the seeds below, and its neighbours those of `ladders`.

| Seed | How it showed | Cause | Fix |
|---|---|---|---|
| `new_names/ladders` 5, 6 | A dropped variant got gaps | At a fixed URL the next master had replaced the one that gave its role | Roles are stored before a master is replaced |
| `ladders` 71000001 | Two variants were a number apart for good | A restart's new variant joined by the audio, as its master had yet to come | It waits up to 2.5 s for a variant to enter the period |
| `all_at_once` 71000240 | A variant returned 0.3 s off | It was placed by the number of audio that had drifted | Its own ladder counts first |
| `all_at_once` 71000341 | A joiner lacked a discontinuity | Its tag was taken for the takeover just before | It follows the rule for tracks |
| `uplink` 71000348 | A main went on air with video that was 15 s old | A silence before its first video did not count | It does |
| `outage` 71000245 | A variant was 4 s off | In a backlog, arrival outweighed its numbers | Numbers win if the others have listed that time |
| `one_cut` 71000037 | A needless 412 | A run of only gaps seemed to misname its files | A gap counts as a sign of life |

## Two were the judge's mistakes

`numbered/storm` 61000205 and 61000315 were listed rightly. Two runs had made the same bytes, and the judge gave an entry to the earlier run, though the later one had uploaded and listed it, and every other track had that run in the period.
It now goes by the other tracks before it goes by gaps. No check changed.
