# A second encoder, and copies that diverge

After [the last step](ingest-identity.md#what-is-left), a second encoder at one URL still got its segment, key, init segment or length listed in 7 of 200 broadcasts.
Every known finding was traced first. **Most had one cause: files were paired with playlists by the origin that they came to.** That says nothing once an encoder changes origins, or a playlist overtakes its file.
Playlists already went to the encoder whose turn it was, within 250 ms. Now files do too (`binder/turns.cc`).

## Each finding

Seeds are of `reused_names`, unless another naming is given.

| Seeds | Cause | Fate |
|---|---|---|
| `intruder` 28, 24000173, 23000019 | The rival took the run's key or init segment, and left its own. | Fixed: each takes what was sent in its turn. |
| `intruder` 95, 98, 24000034 | The rival's first playlist overtook its file and passed for a retry, so nobody took its init segment. | Fixed: that init segment shows whose playlist it is. |
| `intruder` 24000141 | The rival's file made the run's next playlist a claim. | Fixed: it was not sent in the run's turn. |
| `intruder` 21000094, 24000092, 24000150 | Two encoders that change origins passed for a main and its backup. | Fixed: the backup becomes a rival once they cross. Until then a file that crosses gets 409. |
| `intruder` 21000069, 24000158 | A rival that was ahead repeated a playlist that the run had yet to send. | Fixed: it is in the rival's turn. |
| `intruder` 24000022 | It repeated one just after the run had sent it, and got 200. | Refused: only the first counts. |
| `new_names/intruder` 9 | Other names counted only at the newest number. | Fixed. |
| `intruder` 62 | The rival was first with the run's second number. Later the two swapped files. | Dates tell the playlists apart, and a swap is refused by clause 1. With no dates, the first half has a twin in `binder/turns_test.cc`. |
| `intruder` 24000087 | The two are 18 ms apart, with equal numbers. | Dates tell the playlists. **Proved** for the file that follows a playlist, as the media cannot be read: a run that has shown two encoders is now closed first, in `TheFirstsPlaylistDoesNotListTheSecondsFileThatFollowsIt`. |
| `intruder` 31000165 | The same, 0.1 s apart, with no dates. | **Proved**: `NoReceiverCanTellEncodersThatAreInStep`. Where timestamps can be read and step back, they now tell. |
| `divergence` 24000070, 24000103, 31000106 | A copy's playlist passed for a restart's. | Fixed: its connection had been open while the run went on. |
| `divergence` 24000092 | A restart's rendition joined a diverged copy, which so seemed to outlive the run. | Fixed. |
| `divergence` 24, 74, 86, 24000039, 24000048, 24000147, 24000187, 24000192 | A lagging copy went back or ended early, and got 200 ahead of its file. | Fixed: 202. These looked like the known twin, but in that the copy's earlier playlist is lost. |
| `divergence` 24000096 | It had written over an older entry. | Refused by clause 1. |
| `divergence` 31000099 | It passed for an unnamed backup. | Fixed: its origin had had copies. |
| `divergence` 31000129 | It diverged with its end marker, which overtook its file. | **Proved**: `NoReceiverCanTellThatACopyDivergesWithItsEndMarker`. |
| `frozen` 23000150, `stall` 24000024 | A dead process's file made a playlist look like a second encoder's. | The refusal names each possible cause. |
| `simulate --seed 1971` | The upload clock stepped as an origin came back. That counted as an outage, after which a restart waited a whole segment. | Fixed: an outage excuses silence only for as long as it lasted. |

## Results

200 broadcasts of each, before and after. Fixes for [restarts](ingest-ties.md) and [lost starts](ingest-lost-starts.md) came in between.

| Broadcasts | First seed | Wrong | Untrue | Segments lost |
|---|---|---|---|---|
| A second encoder | 24,000,001 | 7, 1 | 5, 1 | 96, 2 |
| | 31,000,001 | 7, 1 | 9, 1 | 297, 107 |
| A copy that diverges | 24,000,001 | 3, 0 | 6, 0 | 33, 32 |
| | 31,000,001 | 1, 0 | 10, 1 | 35, 27 |

Both blocks were used for fixes. While the second was still fresh, a draft had 3 and 1 wrong in it, and 2 and 5 untrue. So other seeds will show more.

## What failed

| Tried | Result |
|---|---|
| Refuse every entry while the two are in step with equal numbers. | The rival's segments were listed after all once jitter parted the two, and a packager that had rewritten one segment lost the next. |
| Answer 202 to every lagging copy. | It was true, but sound copies lost their 200. |
| Keep an init segment from whoever is out of turn. | The rival did not take its own, and the first encoder was refused for it. |
| Unmake a backup at the first playlist that is out of turn. | An encoder on a busy machine can be out of turn too, so the playlist must also not be the next of its origin's owner. |

## Behind a proxy that does not show

`reused_names/hidden_proxy` breaks clause 3. Its wrong listings had been presumed to be the twin of `held-by-a-proxy`, but a receiver could tell most of them, even the five that a first tracing had called twins.
**A request that is held up seems to have been sent after those that followed it.** Once that has happened, the sender counts as proxied (`binder/reordering.cc`), and its restarts with the same names are refused for 30 s.

| First of 200 seeds | Wrong, before and after | Untrue | Segments lost, of about 6,400 |
|---|---|---|---|
| 24,000,001 | 17, 2 | 17, 5 | 113, 1,529 |
| 25,000,001 | 18, 3 | 22, 6 | 95, 1,108 |
| 26,000,001 | 23, 7 | 21, 11 | 103, 1,085 |

All three blocks were used for fixes. The rules were added in batches, so the causes below come from traces, and no rule's gain was measured alone. Seed 24/029 is 24,000,029.

| Seeds | Cause | Fate |
|---|---|---|
| 24/024, 030, 050, 085, 128, 175, 186, 197, 199 | A dead process's playlist or file joined its successor's run, or got 202. | Refused by clause 2 or 3, as requests came out of order. |
| 24/065, 185 | An init segment came again after the run's own. | Refused. |
| 24/078, 112, 122, 164 | A dead process's file was waiting when the playlist overtook the run's own. | It counts only if it came after the segment before, and no other follows within 0.5 s. |
| 24/119 | A restart's first segment filled a dead run's hole. | Refused: it was sent after that run's later ones. |
| 24/169, 184, 189 | An old playlist began or joined a run, so renditions parted. | Refused: it has an earlier run's dates. |
| 24/029 | A dead process's end marker fitted the run. | Twin: `NoReceiverCanTellWhoseEndMarkerFitsTheRun`. |
| 24/117 | Its playlist gave the next segment's length. | Twin: `NoReceiverCanTellWhosePlaylistGivesTheNextSegmentsLength`. |
| 24/048, 064, 076 | Its playlist got 202, ahead of the run. | Twin: `NoReceiverCanTellWhosePlaylistIsAheadOfItsFile`. |
| 24/052, 079; 25/012; 26/026 | Its playlist got 202 as a retry. | Twin: `NoReceiverCanTellADeadProcesssPlaylistFromARetry`. |
| 25/034; 26/012 | Its first playlist came just before a restart's file. | Twin: `NoReceiverCanTellWhoseFirstPlaylistPrecedesARestartsFile`. |
| 25/019, 049, 180; 26/034, 079, 100, 155, 183; 62, 86 | Its file was the only one of its name, or the last at a start. | By their traces, the older twins of `held-by-a-proxy`. |
| 25/069, 125, 168; 26/107, 129, 184, 189 | A reply was about another process's segment, or a refused one. | **Open.** |
| 26/005, 196; 94 | An old playlist or copy began a period. | **Open.** |
| `fixed_number` 24/030, 200 | Not traced. | **Open.** |

**The twins have no dates.** Seeds 24/029, 052, 25/012, 26/012 and 026 do, so a receiver might tell the held playlist by its date, and those five are not proved. Ingest uses a date only if an earlier run has listed that very one.

What failed: judging order by when a request was sent, and not by when its connection opened, and marking a claim before it is admitted. That draft lost 383 segments in place of 2 in 100 broadcasts with a second encoder, and 38 in place of 1 under stalls.
A copy that goes back in its numbers can still pass for a proxy.
