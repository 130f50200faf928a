# Ingest by contract

This replaced [runs and rows](ingest-runs.md). It covers the binder, which decides what run a playlist belongs to and what upload each name means.
[The walker](ingest-placement.md) puts the bound segments on the timeline.

## The problem

HLS does not say which start of an encoder a file comes from. Version 0.2.0 took every input and guessed, in 14,000 lines.
Each fix added a timing rule, and about twenty known issues were cases in which two packagers send the same requests and mean different things.
No rule can get both of such a pair right.

So ingest now states [a contract](../docs/reference/ingest.md#the-contract), refuses what breaks it, and names the clause and a remedy in the reply and in `status`.

## The design

- An upload is noted under its name, and means nothing until a playlist claims it.
- A playlist either fits a run, or *claims* that another has begun. A claim is stored as a run that is not yet admitted.
- Other bytes prove a claim. Equal bytes are a retry, unless they come at the pace of a broadcast or after an end marker.
- A living run wins. If it goes on after the claim, the claim is a second encoder and is refused. If it stays silent, the claim takes its place.
- Within a run a name is written once. That makes copies, retries and any order of arrival harmless, and withdraws rings of names.
- Notes are tables of small records. A fact copies and stores only those that it changes: under 1,000 bytes for a segment of a running channel. Its processor time has not been measured.

## Options

| Question | First plan | Chosen, and why |
|---|---|---|
| A playlist in doubt | Park it until proof comes | Store it as a claim. A parked playlist blocks its sender's later facts, and those are the proof. |
| A proved restart | On air at once | Wait until the old run's next segment is 0.75 s overdue. Else a second encoder takes the air from a living one. Only a restart that takes under 0.75 s waits at all. |
| An init segment or key replaced under one name | Refuse | Accept it at a discontinuity, where packagers do replace them. |
| A restart with the same names behind a proxy | Refuse for good | Refuse for 30 s, the longest that a copy may lag. `prompt_proxy` waives that. |
| A second unnamed encoder at one address | Refuse | Refuse, unless it has an origin to itself. That is how 0.2.0's users set up a backup. |
| Copies with different dates, and a rendition that restarts alone | Withdraw | Kept, as real packagers do both. |
| Uploads that an outage held up | Take them as they come | Take doubtful playlists in the order of sending. Time that the cluster lost counts against no upload. |
| `tidewave push` | One more numbered sender | It sends `Tidewave-Run: unique`, so its slow retries never pass for a restart. |

## Results

Both engines got the same 300 fresh seeds for each way of naming and each kind of fault, with senders that keep the contract. Each cell is 0.2.0, then this design, when it replaced the other.

| Sender | Broadcasts listed wrongly | With an untrue reply | Losses |
|---|---|---|---|
| A new number for each start | 10, 5 | 40, 4 | 37, 11 |
| `tidewave push` | 1, 1 | 2, 7 | 12, 10 |
| New names | 25, 34 | 53, 44 | 9,555, 120 |
| The same names | 25, 36 | 40, 30 | 467, 101 |
| One fixed number | 241, 74 | 192, 71 | 1,520, 258 |

The aim was to be wrong no more often in any cell, and it was missed in these:

- Restarts that read their playlist back: 0 became 13 with one naming, and 4 became 14 with the other. After a fix in the walker, 200 other seeds gave 2 against 7.
- New names behind a proxy that holds requests up across a restart: 0 became 10, listed out of order.
- Copies that diverge: 1 became 7.
- The same names, when a stalled encoder's successor loses its first requests: 0 became 5.

They are the known issue `unnamed-crash-loops`, and [two have since been mended](ingest-identity.md) in part. The aim of 7,000 lines was missed too: `src/ingest` has 12,100 without tests.
Timing rules remain in `binder/fit.cc` and `binder/lookup.cc`, for senders with no new number.

## Wrong guesses

- That a first playlist which comes again is a restart. ffmpeg's `dash` muxer repeats its own, and so does every copy. Hence claims need proof.
- That other bytes always mean a restart. Copies that diverge were then listed wrongly in 41 of 180 broadcasts. Asking whether the claim comes by one origin alone made that 4.
- That clause 3 alone makes reused names safe. The first sweep was wrong in 2 to 6% of broadcasts.
- That a playlist with the next number is the living run's. A second encoder that starts one segment later sends just that.
- That a rendition which a run has never listed joins it. If a process dies between two of its first playlists, that rendition is its successor's, and made the dead run look alive.

## What no receiver can tell

In each pair, both sides send the same requests at the same times, and need different answers.

| Issue | One packager | Its twin |
|---|---|---|
| `restart-unseen` | One process uploads an init segment, then segment 0 and its playlist. | A process uploads the init segment and dies. The next loses its own, and sends segment 0 and its playlist. |
| `restart-unseen` | A process retries segment 0 and its playlist at once. | A restart makes the same bytes, faster than real time. |
| `held-by-a-proxy` | A run uploads `3.ts` and lists it. | Its upload is lost, and a proxy delivers the dead process's `3.ts` at that moment. |
| `replacement-never-came` | It lists `init.mp4` after a discontinuity, unchanged. | It has replaced `init.mp4`, and that upload reached no origin. |
| `replacement-never-came` | It lists `k.key` unchanged, or an ad again with no upload. | It has replaced that file, and the upload comes later than ingest waits. |
| `pause-like-a-restart` | It makes two segments, stalls for three, and sends number 2 on a new connection. | It dies after two. The next process loses everything before its number 2. |
| `late-first-playlist` | It uploads `0.ts`, and its playlist is a segment late. | It uploads `0.ts` and dies. The next loses its `0.ts`, and lists it on time. |

A new number for each start parts every pair but that of the replaced file, which needs a new name.

## What became of 0.2.0's issues

| Fate | Issues |
|---|---|
| Gone | `copies-from-a-pool`, `end-and-one-segment-playlists`, `unnamed-late-discontinuity`, `unnamed-gap-behind-proxy` |
| Refused, by clause 4 | `ring-turn-never-listed` |
| `restart-unseen` | `unnamed-init-in-doubt`, `restart-like-a-retry` |
| `held-by-a-proxy` | `unnamed-behind-proxy`, `unnamed-behind-unseen-proxy` |
| `replacement-never-came` | `replaced-key-in-doubt`, `name-in-doubt`, `run-outlives-a-restore` |
| `pause-like-a-restart` | `unnamed-run-stays-refused`, `late-unnamed-run-gets-a-discontinuity` |
| `late-first-playlist` | `unnamed-first-segment-refused`, `unnamed-replies-in-doubt` |
| Still open, in `unnamed-crash-loops` | `restarts-under-one-run` |

One pair changed sides. 0.2.0 refused a first segment whose upload was opened before its media began, and so was safe from a dead process's. It is now listed, and so is its twin's.
