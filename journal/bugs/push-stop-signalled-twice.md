# Stopping push's service lost the last segment

**Found by** an independent tester (a model) of the clients.

**How it showed.** SIGTERM to push and its encoder together, as systemd sends it by default, left 4 s of a 7 s broadcast and no end marker, in 5 of 5 tries. Push exited with 0.

**Cause.** Push passed its signal on, and at a second one ffmpeg opens no more connections. Push never heard of the last segments, so it counted no loss.

**Fix.** Push gives the encoder 3 s to end by itself, except at Ctrl-C, which reaches only push. Then 5 of 5 were whole, in 0.2 to 1.9 s. Push also says when an encoder has ended with no end marker.
That is no failure, as Shaka Packager never writes one. A script that ends just before push reads its own signal no longer has its encoder killed at once.

**Rejected.** Only telling operators to set `KillMode=mixed`: the default must be right. Blocking SIGTERM in the encoder and sending SIGINT would break scripts that trap it.

**Test.** "a stop that signals the encoder too" in `push.test.mjs`.

**Cost.** A stop that signals only push takes 3.4 s and not 0.2 s, which are broadcast. An encoder that flushes for over 3 s still needs `KillMode=mixed`.
