# Which known issues really cannot be fixed

## The problem

A review of 0.4.0's wrong answers and security issues set 35 of them aside. Each was said to be unavoidable, to need a broken contract or a theft, to be a player's fault, or to be only a cost.
Such arguments have been wrong before: see [sessions that outlived a restore](bugs/sessions-outlive-a-restore.md), and [the joiner that had a proof](ingest-numbered-runs.md#the-seeds).

So an independent reader (a model), who had written none of them, checked each against its journal entry, its test and the manual, and against the code where those left a doubt.
It asked whether the argument covers all that is pinned under the name, whether it rests on a choice of ours, and whether following the manual can reach the fault.
This was reading alone. Nothing was run, and no fix below has been tried.

**Six arguments fail, in whole or in part, and 29 hold.** The six stay known issues, and the others are now in [the manual](../docs/limits.md), each with its test. That is a move, and no fix.
*Twins* are two cases that send the same requests up to a deadline, and need opposite answers.

## Those that fail

Since then, [`sent-before-allow`](bugs/sent-before-allow.md) and [the seeds without a twin](bugs/seeds-without-a-twin.md) have been mended. What is left of the first three is in the manual.

| Issue | The argument | Verdict | The fix |
|---|---|---|---|
| [`sent-before-allow`](bugs/sent-before-allow.md) | An origin cannot tell when bytes were sent. | **Fails in part.** That covers only what no origin has seen. In the test, one origin has already refused the very segment that another then accepts. The recipe with three copies reaches this when one link is cut. | Remember the highest number that each of a run's playlists had while it was refused, and list nothing up to it after `allow`. That leaves init segments alone, which was the objection. |
| [`late-or-gone`](ingest-placement.md#what-cannot-be-known) | A late segment and a lost one are twins, and viewers cannot wait. | **Fails in part.** The three hand-written twins hold, and their replies are true. But three random broadcasts that keep the contract are pinned here with no twin. `backup` 82000064 loses subtitles that came [0.2 s after a switch](bugs/joiner-out-of-step.md), where publishing may take 1 s. No entry traces `backup` 82000485, or `takeovers` 82000486, which loses video. | At a switch, keep a rendition in the old period while its last segment is due within that second. Trace the other two, and write a twin or a fix for each. |
| [`unreadable-media`](ingest-placement.md#what-cannot-be-known) | It needs a breach of clause 7, and the cases are twins. | **Fails in part.** The twins hold, but they need no breach: clause 7 accepts equal numbers, and no clause asks for the master first. Two pinned broadcasts [keep the contract and are listed wrongly](bugs/finds-of-the-long-sweep.md), with no twin. For `joiners` 93000839 no fix was tried. | Trace that seed. Add to the contract that unreadable media needs dates if its renditions join late or have cuts of their own, and that its master comes first. Warn in `status` when that is not so. |
| [`changes-at-once`](ingest-numbered-runs.md#what-is-left) | A segment that is still held as the next run goes on air must be lost, and the rest is a cost. | **Fails.** That loss is a case of `late-or-gone`, and nothing argues for the rest. The only finding that is pinned here is `stall` 65, which keeps the contract: all tracks have a gap at one number. It was [traced, and left](bugs/joiner-out-of-step.md). No test pins the loss, the wait or the late end under this name. | Leave out a time that no track has, behind a discontinuity, as is done elsewhere. Pin a seed for each other symptom, or strike it from the list. |
| [`torn-segment-overstated`](bugs/torn-segment-overstated.md) | A segment is exactly its listed parts, and variants must agree in their times. | **Fails.** It rests on our choice that a slot has one content for all playlists. Viewers of whole segments have been listed no part, yet get 0.5 s of media as 2 s. Without `low_latency` they would get a stand-in. | Give a torn slot a stand-in or a gap for the playlists that have no parts. In the others, list the missing time as a gap part, under a name that no hint uses. |
| [`entry-over-target`](bugs/entry-over-target.md) | Whatever the first playlist says, a longer segment can follow, and cutting it would change its bytes. | **Fails for clear media under push.** It rests on our choice never to cut, and push now [changes headers before the checksum is fixed](holes.md). The first recipe reaches it with any file whose key frames are uneven. It holds without push, and for segments that are encrypted whole. | Push could cut such a segment between frames. That is much work for little: the pieces come no sooner, and the later ones lack a key frame, so no player could start or switch there. It may be right to keep the choice, but it is no proof. |

## A broken contract, or a theft

| Issue | The argument | Verdict |
|---|---|---|
| [`restart-unseen`](ingest-no-inference.md) | A restart under one number, which clause 3 forbids, can be the twin of a stall. | Holds. Push and the recipes number each start. Not every pinned seed is a twin: 0.3.0 got some right, and [one number is one process](holes.md#one-number-is-one-process) added more. |
| [`replacement-never-came`](ingest-contract.md) | Until a replacement comes, which clause 4 forbids, its packager is the twin of one that keeps its file. | Holds. Push renames such files, and the runbook's restore stops the encoders. |
| [`diverged-copy-first`](ingest-second-encoder.md) | A copy that differs, against clause 1, and is alone is the twin of the last sound copy. | Holds. Waiting for a second copy would stop a stream whose other copies have died. The manual warns of the one muxer that is known to diverge. |
| [`unseen-breaches`](ingest-no-inference.md#figures) | A breach cannot be refused before a request shows it. | Holds. Its test pins only broadcasts that break a clause. The contract's "what breaks a clause is refused" is true only once the breach shows. |
| [`dropped-rendition`](bugs/dropped-language.md) | A playlist's codec cannot change, so nothing can stand in for the only rendition of its codec. | Holds, and the gaps are a true answer. But the manual asks only backups for the same renditions. The contract should ask it of restarts too. |
| [`old-shield-vouches`](bugs/sessions-outlive-a-restore.md) | Folders that were put back by hand, beside a shield that is as old, are the twin of a power cut. | Holds. The runbook forbids it, and `restore` needs no shield. The sound rule would end all sessions after a fault that needs no mistake. |
| [`stolen-edge-misleads-its-site`](bugs/stolen-relay.md) | A thief has the edge's key, and can delay segments whatever is signed. | Holds as a theft. Signed marks would remove the false freshness, but not the lowering. |
| [`stolen-shield-misleads-all`](bugs/stolen-shield-misleads-all.md) | Edges take a shield's word, and the guarantees assume that nodes do not lie. | Holds as a theft, but is not unavoidable. Origins could sign the timeline, and the operator the file. |
| [`stolen-edge-makes-sessions`](bugs/stolen-edge-makes-sessions.md) | Whoever can check a token under a shared secret can make one. | Holds as a theft. HS256 is not the default. Copying could be stopped by a signing key for each edge. |

## Unavoidable

| Issue | The argument | Verdict |
|---|---|---|
| [`video-late-or-stopped`](ingest-placement.md#what-cannot-be-known) | Late video and dead video are twins, and unlocked encoders share no clock that would show a lag. | Holds. Main and backup with default settings can reach it. With `locked_encoders` nothing is repeated. |
| [`outage-between-variants`](bugs/outage-between-renditions.md) | Without push, a long outage between two variants is the twin of an encoder that has died there. | Holds. The 20 s are a choice, but any wait has the same twin. Viewers get the same pictures, and the 409 is true. |
| [`gapless-restart-unseen`](bugs/gapless-restart.md) | A restart after one segment, with the next number and date, is the twin of an encoder that lists one entry. | Holds, and no recipe reaches it. Its only test plays a second encoder, which sends the same but breaks clause 1. |
| [`unheard-encoder-outlives-an-end`](bugs/end-before-a-first-playlist.md) | An encoder that has sent nothing is the twin of one that starts just after the end. | Holds, given clause 8: a new start begins a new event with no command. That is a choice, but one that users rely on. `take-down` holds against both. |
| [`event-never-offered`](bugs/unreadable-ladder-never-offered.md) | Players read one master, so one that lacks the video would leave them with no picture for good. | Holds. Viewers get nothing wrong, and `status` says why. The test covers only the missing video, and not the unreadable mixture. |
| [`sound-after-the-master`](bugs/late-sound.md) | Late sound and no sound are twins when the first master is due, and players read it once. | Holds. The 7 s are a choice, but any wait has the same twin. The recipe for Shaka Packager reaches it if a feed begins mute. |
| [`low-latency-tags-late`](../docs/reference/low-latency.md#what-an-encoder-must-do) | The encoder tells of a tag only after the parts that it applies to have been listed. | Holds. Listing it in its place would change a listed entry, and waiting for it would give up low latency. |
| [`key-of-the-period`](bugs/dash-key-of-the-period.md) | The period's audio has two keys, and only one can be named. | Holds. Even cutting would not help, as that sound would still lie in the new period under the old key. No recipe rotates keys. |
| [`two-wrong-clocks`](bugs/wrong-clock-cuts-ranges.md#two-wrong-clocks) | Two clocks that go wrong are the twin of two that are set right. | Holds. But it takes only one bad time server that the origins share, and most recipes send no dates. The guarantees' "wall clocks may say anything" needs this exception. |
| [`revocation-is-outlived`](bugs/revocation-is-outlived.md) | To a cut-off edge, a missed order is the twin of an outage, and a CDN can cache only URLs that all viewers share. | Holds. Both are bounded, and stated in the manual. An operator can shorten `lease`, and overflow is off by default. A frozen machine's time is outside that bound. |
| [`places-held-by-strangers`](bugs/places-held-by-strangers.md) | On a free channel, a stranger's first requests are the twin of a viewer's. | Holds. It needs an attack from many addresses, and viewers who are playing keep their places. |
| [`control-port-flood`](bugs/control-port-flood.md) | Before its handshake, the operator's connection is the twin of a stranger's. | Holds. It needs an attack on a port that a firewall can close. |

## A player's fault

| Issue | The argument | Verdict |
|---|---|---|
| [`repeat-for-a-gap`](bugs/repeat-at-a-restart.md) | A true gap freezes GStreamer, and puts Chromium out of step. | Holds. The repeat is our choice, but it was measured to do less harm, and only those two players get it. |
| [`chromium-starts-out-of-step`](bugs/chromium-out-of-step.md#a-slow-start) | Chromium starts each playlist from its own end, and only an older playlist cures that. | Holds. It does so on a plain server too, and the cure would break promise 3. Muxed audio avoids it. |
| [`hinted-part-404`](bugs/hint-at-a-restart.md) | The hinted part never exists, and Shaka Player takes the 404 for fatal. | Holds. The 404 is true, and an empty part froze that player for 30 s. Parts in a run's first segment might avoid it, and were not tried. |

## A cost

| Issue | The argument | Verdict |
|---|---|---|
| [`parts-withdrawn`](bugs/part-over-target.md#why-earlier-parts-leave) | A first part is listed before anyone knows that the second will be too long. | Holds. No media is lost, and the parts' URLs still work. |
| [`switches-repeat-parts`](bugs/switches-repeat-parts.md) | Each switch stays within the manual's bound, and only the delay adds up. | Holds. Carrying each surplus on to the next switch would remove it. Its test still allows 9.7 s, where the entry's worst is now 5.0 s. |
| [`sessions-outlast-their-end`](bugs/sessions-outlast-their-end.md) | Lifetimes count stream time, so that wrong clocks end no session. | Holds. It is a choice that [the reference](../docs/reference/api.md#sessions-and-territories) states, and revocations still apply. |
| [`spread-sharing-unseen`](bugs/spread-sharing-unseen.md) | It is a report that was not built, and no wrong answer. | Holds, as the reference states the limit. But [the manual](../docs/access.md#shared-urls) leaves it out, and it takes no cunning: routers spread those who share one token over the edges. Edges could report a common sample of sessions. |
| [`costly-requests-with-a-session`](bugs/costly-requests-with-a-session.md) | A connection's cost is known only once it has been paid. | Holds as a delay under attack, and no wrong answer. It was measured at 3.7 s, which is enough to stall a viewer. |

## What the check showed

The hand-written twins held. Three of the six failures came from what was filed beside them: a seed that looked alike got the name, and with it a proof that was not about it.
So a seed belongs under such a name only once a trace has shown its twin.
