# A joined edge went back to an older cluster.toml

**Found by:** two independent testers (models), of access and of the operator's tools.

**How it showed.** A channel was made paid while a shield was away. A joined edge that then asked that shield served it free.

**Cause.** A shield handed out its file whenever it differed. Nothing ordered the files.

**Fix.** The log names the newest revision, and the shields that have had it. It changes when one of those moves on, or when `reload` or `restart` finds a shield with the operator's file. Other shields hand out nothing. A running edge also takes nothing from a shield whose timeline is behind its last welcome.
The first version still sent its old file to an edge that had the newest, which the tester's script showed.
Options that were not built: file times change with a copy. A vote of the origins fails during `restart`, which renews them last. A list of outdated revisions would forbid undoing an edit.

**Test.** `Joining.AShieldThatMissedAChangeHandsOutNoFile`.

**Cost.** One entry for each shield and change, in clusters that have had an invitation. A new file reaches joined edges only with a quorum.
