# Nodes served by rules that they knew to be old

**Found by:** four independent testers (models), and a review of the code. One case was the known issue `lacks-the-edition`.

| How it showed | Cause | Fix |
|---|---|---|
| An edge that lacked a `country_database` refused a file, got ready, and served a paid channel to 10 of 10 viewers with no token. One with a full disk kept retired keys | An edition was taken whole or not at all, and a failed try counted as caught up | A node takes the edition's access rules and keys from memory, whatever becomes of the rest |
| An edge crashed, started on `last-good/`, and a paywall was gone | That file is not renewed while a restart is pending | The same. It also starts with the nodes' keys of the file that it refused |
| An edge that was process 1 stayed on old rules for 15 s after a crash | A draft is named by the process id, and was opened with `O_EXCL` | An old draft is removed first |
| A playlist that a cut-off edge had held got 200 after the channel had become paid | Only an edge that had just started kept a held request's token | Every held request keeps its token, or its CDN's key, and is checked again when the rules change |
| A joined edge that had missed a rotation gave good sessions 403 for 1.3 s | It fetched its keys from a shield that hung, though its timeline had them | It decrypts them from the timeline, before it passes that on |
| An origin that was down for `apply` took a withdrawn API key, and let a marker end an event under `operator_ends` | It committed requests between catching up and loading the edition | An upload or revocation names the edition by which it was checked, and the leader refuses any other. The API checks its key again once it has caught up |

[The decision](../rules-in-force.md) has the options.

**Cost.** After each `apply`, an origin holds uploads for as long as it takes to parse the file once more, and those that were in flight are tried again after 100 ms. Each request that an edge holds keeps a copy of its token.
A leader of 0.5.0 ignores the edition's number, so during an upgrade only the origin's own check holds.

**Tests.** `tests/end_to_end/old-rules.test.mjs`, `Following.*`, `AppliedSettingsAtEdge.HoldForAPlaylistThatWaitedAtAnEdgeWhichWasCutOff` and `StaleSettings.AKeyThatAnEditionHasWithdrawnUploadsNothingAndRevokesNobody`.

**Left.** A segment that waits for a fill is not checked again. An edge that is cut off serves segments for the channel's `lease` in any case.
