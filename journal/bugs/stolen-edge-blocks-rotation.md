# A stolen edge could block the rotation of the keys that it held

**Found by** an independent tester (a model) of the operator's tools.

**How it showed.** Without `mutual_tls`, after `rekey` and `reload --partly`, `rotate session` exited with "edge-0 must take the last change first". By claiming another port, the thief could also have stopped `reload --partly` itself.

**Cause.** Commands knew a shut-out node only by its revoked certificate, and without one believed whoever answered.

**Fix.** A report carries a signature by the node's key. Rotations and the check for moved ports pass over an edge or router that lacks the key in `cluster.toml`. All other nodes must still be up to date, and so have shut it out.
A rekeyed node can get its new key only with its new folder, which has the new shared keys too. Origins of earlier releases sign nothing, and beside those a rotation passes over no node.

**Not chosen.** A report that only names its key, since the new public key is no secret.

**Test.** "without mutual TLS, a rekeyed edge that still answers holds up no rotation" in `tests/end_to_end/keys.test.mjs`.

**Cost.** One signature for each reload, and without `mutual_tls` one verification for each edge and rotation. It was not measured.
