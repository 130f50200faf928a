# The SRT passphrase was in push's log

**Found by:** an independent tester (a model).

**How it showed.** ffmpeg names its input URL at each dropout, and the recipe had the passphrase in it.

**Cause.** The encoder wrote straight to push's standard error.

**Fix.** The recipe uses `-passphrase`. That alone would leave every copied recipe, camera password and stream key as it was, so push also copies the encoder's messages through `ops/masked_log`. It hides by form (`passphrase=`, a URL's password) and by value (what follows `-passphrase`, and variables such as `$PASSPHRASE`).
Values alone would miss a secret inside `sh -c`, and forms alone one that is printed bare. The copying has a thread, so that a reader of the log that hangs blocks no upload.

**Test.** `MaskedLog.*`, and "an encoder's secrets do not reach the log" in `push.test.mjs`.

**Cost.** The encoder's standard error is a pipe, so ffmpeg prints no colours, and a line shows once it is whole. A secret of an unknown form and name still passes.
