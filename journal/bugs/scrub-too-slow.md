# The scrub was too slow for one real channel

**Found by:** a tester of the core.

**How it showed.** After 21 minutes of the usual ladder an origin held 2.9 GB, and rot showed after up to 20.7 s, where 15 are promised. With a backup encoder it held 4.5 GB, and a restart took 33 s to count as repaired.

**Cause.** The default `scrub_rate` of 128 MiB was sized for ten minutes of files. Origins keep 21, and 10 more for a backup.

**Fix.** The default is 512 MiB, with which the tester's restart took 16 s. A file counts as at least 512 KiB, so small files are read no faster than before.

**Test.** `Scrub.TheDefaultRateCoversOneRealChannelAndItsBackup`, which is arithmetic: the simulated disk cannot hold gigabytes.

**Cost.** An origin reads what it holds every 15 s, which is 300 MB/s for that channel. A slower disk cannot keep the 15 s.
