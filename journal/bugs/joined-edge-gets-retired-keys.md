# A joined edge got retired keys

**Found by:** two independent testers (models), of access and of the operator's tools.

**How it showed.** After a rotation that was reloaded by SIGHUP, made while the cluster was stopped, or undone by a restore, a new edge took the retired keys and refused the new ones.

**Cause.** An invitation has its own copy of the keys, which only `tidewave reload` of all edges renewed. No node could tell that the copy was old.

**Fix.** `rotate` counts its steps in the file `key-rotations`, and renews the invitations itself. An invitation has that count, which never falls. A shield with a higher one lets no edge start, and `status` names the cure.
Keys sealed inside `cluster.toml` would need no reload, but an evicted thief could open the next ones. A count inside `cluster.toml` would be refused by 0.3.0. Neither was built.

**Test.** `Joining.NoEdgeStartsWithKeysFromBeforeARotation`.

**Cost.** After a rotation with the origins stopped, or such a restore, edges join only after `tidewave reload`. Keys that are edited by hand are not counted, and still need that command.
