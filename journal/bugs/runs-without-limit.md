# One label could begin any number of runs

**Found by:** a second reader of another fix.

**How it showed.** A second reader's packager kept rewriting a segment, or counting backwards. Its channel got to 350 runs, and one decision took 220 ms of the leader's loop.

**Cause.** The limit of 64 runs was checked only for a label that was new. Finding an unnamed run's file was counted as a twentieth of its work.

**Fix.** A playlist that would begin a 65th run gets 403, and a refusal for a limit changes no notes. The longest decision then took 10 ms.

**Test.** `Bounds.OneLabelBeginsNoMoreRunsThanAChannelMayHave`.
