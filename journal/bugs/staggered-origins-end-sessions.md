# Sessions ended when one origin joined after the others had renamed the history

**Found by** an independent tester (a model) of the core, as a hole in [an earlier fix](late-shields-end-sessions.md).

**How it showed.** The origins came back before their link to the shields, the third 4 s late and on an empty folder. Every session got 403, in 5 of 9 rounds.

**Cause.** Each origin remembered by itself that the new name could be taken back, and only if it had voted when the name changed. One that had not told the others that the name was final.
The same happened after a second restart. And an origin that was alone could give a shield the new name, which the others then took back.

**Fix.** The log says whether a name is final. A renaming that was made before all shields had called is provisional, and the timeline then keeps the former name with its last position and checksum.
No origin feeds a shield until a second entry has confirmed the name or taken it back. Origins only tell the leader what their shields have shown.

The earlier fix feared that old folders could grow past a shield's position, restart and be vouched for. They cannot, as a shield is compared with the stored position.

**Not chosen.** Passing the former name on in messages would have cured the late origin, but neither of the other two cases.

**Cost.** One optional field in the stored timeline, and a flag in an entry. Where all nodes start and a shield stays away, one more commit comes before the others are fed.

**Tests.** `CutOffAndStaggered.*`, `CutOffFromOne.NorIf*` and `CutOffFromOne.AnOriginAlone*` all failed before.
