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
| `intruder` 24000087 | The two are 18 ms apart, with equal numbers. | Dates tell the playlists. **Proved** for the file that follows a playlist, as the media cannot be read: `NoReceiverCanTellWhoseFileFollowsAPlaylist`. |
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

`reused_names/hidden_proxy` breaks clause 3, and was wrong in 18 of the 200 seeds from 24,000,001. They had been presumed to be the twin of `held-by-a-proxy`. **Only five are.** The numbers are the seeds' last digits.

| Seeds | Cause | Fate |
|---|---|---|
| 78, 112, 122, 128, 164 | A dead process's file was the only one of its name when it was bound. | The twin. |
| 3, 197 | The run's own had come too by the time that it was listed. | Open. |
| 65, 185 | A dead process's init segment came after the run's own, to one origin. | Open. |
| 29, 50, 64, 117, 119 | A dead process's playlist or end marker joined its successor's run, or the reverse. | Open: no twin has been written. |
| 24, 169, 184, 189 | Renditions of one start were put in different periods, so a time was listed twice. | Open. |
