# Fresh sweeps listed five numbered broadcasts wrongly

**Found by** a developer (a model), in about 120,000 simulated broadcasts.

**Causes.** Each time the origins had the evidence.

| Seed | What happened, and why | Fix |
|---|---|---|
| `storm` 46000949 | The only variant on offer had its playlist held up after a restart. That passed for a renaming, and the event ended | While a file of the run is in no playlist, wait as long as a rendition may lag |
| `own_numbers` 46002247 | A variant joined during an ad, with a timestamp that the programme had had. Its number fitted neither meaning, yet chose the early one | Its arrival chooses then |
| `all_at_once` 47000191 | Subtitles for an ad were listed after it. They outlasted its period, but a takeover had ended that, and not a tag | Outlasting such a period says nothing |
| `all_at_once` 47000256 | Undated subtitles resumed 6 s late at an ad's tag, and only arrival placed them. With that mended, a short hole ended the period before them | A tag that the playlists count alike is the others' last one. A period lasts while the feed has an entry from before its closing tag |
| `one_cut` 47000149 | A stand-in lacked an ad's date range, which a switch had moved to the other source | A waiting entry hands on a copy |

**Test.** `HeldVariant.*`, `Timestamps.ThatContradictAJoinersNumber*` and `BroadcastsThatWentWrong.HaveNoFinding`.

**Cost.** An encoder with no master that renames its playlists, and uploads files that it never lists, begins its next event after 30 s and not 7.
