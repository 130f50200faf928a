# An origin that lagged obeyed withdrawn keys

**Found by:** independent testers (models) of the origins and of access, and a design review.

**How it showed.** The channel API withdrew a channel's keys while one origin was paused or cut off. That origin then gave 200 to the old keys for a segment, a master and a revocation, and viewers got all three.
A revocation there also lasted by the old `session_lifetime`, so a session of five hours returned after 70 s.

**Cause.** A request was checked by the receiving origin's copy of the settings. Only media playlists told the leader which version that was.

**Fix.** Every fact of an upload, a part or a backend's revocation names the versions that it rests on, and `decide` takes none whose versions are old. The origin has the new settings by the time it reads that verdict, and judges the request again.
A retry no longer joins an upload that came with another key.

| Option | Verdict |
|---|---|
| Refuse uploads at an origin that is not ready | One that has just woken takes itself for ready. Reasoned only |
| One version for all channels | A backend that changes settings ten times a second would hold up every channel. Reasoned only |
| **A version for each channel** | Chosen. A batch of revocations has several |

**Test.** `StaleSettings.*`, `Parts.AreNotTakenWithAWithdrawnKeyAtAnOriginThatLags`.

**Cost.** A fact carries its channel's name once more. Nothing more is stored. Requests that commit nothing, such as a DELETE or the GET of an uploaded playlist, are still judged by one origin.
