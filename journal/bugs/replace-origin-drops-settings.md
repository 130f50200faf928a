# `replace-origin` dropped `advertise` and a chosen `data_dir` without a word

**Found by:** a tester of the operator's tools, by reading.

**How it showed.** The successor got a folder under `data/` and no `advertise`. An origin on a disk of its own moved to the disk of `cluster.toml`, and one behind a NAT could not be called. Neither the command nor the manual said so.

**Cause.** The successor is placed like a new node, and inherits only settings.

**Fix.** The command names both, and the runbook says what is kept. It still inherits neither, because neither is known to be right. The old `advertise` leads to the old machine and port. The old folder's disk may be
the reason for the replacement, or not exist on the new machine. On many machines the operator can edit the table before copying `hosts/` out.

**Test.** `safe-commands.test.mjs`: "replace-origin names".

**Cost.** None.
