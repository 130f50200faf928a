# A folder that failed, hung or was full ended or froze its node

Independent testers (models) found five cases. In each the node served on beside the bad disk, until something was changed.

| How it showed | Cause | Fix |
|---|---|---|
| `apply` or SIGHUP ended any node whose `secrets/` gave errors | `std::filesystem::exists` throws for any error but a missing file | `config::presence_of` also gives "unknown", and the read then names the cause |
| Beside a hung disk, viewers who had started over got no playlist, and SIGTERM did not end the node | Files were written on the thread for long jobs, which also writes playlists by time and snapshots | `Lane::kDisk` has all work on files. A loop that ends leaves its thread behind after a second |
| `apply` froze a listed edge whose reads hung | The loop read keys, certificates and IP databases to judge and to take a change | They are read ahead on that lane |
| A rotation froze a joined edge whose syncs hung | The loop wrote what a shield had sent | That lane writes it, with four writes waiting at most |
| A joined edge whose disk was full could not start again | A write that failed ended the join | It starts on the files that it last ran on, and takes settings and keys from the timeline |

## Reading ahead

A reload reads files in about ten places, from `net/tls` up to each role.

| Option | Verdict |
|---|---|
| Only touch the files on the lane first | Not enough. A disk that is slow, or that hangs a moment later, still stops the loop |
| Let the loop wait for each read, with a limit | It still waits, and busy cores would fail sound reloads |
| Pass every file's content down as an argument | The cleanest, but it changes each reader's signature, and commands share those readers |
| Run the readers on the lane, remember what each gave, and let the loop run them again on that | **Chosen,** as `ReadAhead`. A reload also sees one version of each file, and an IP database is no longer parsed on the loop |

The risk is a new reader that `read_for_reload` does not call. If it goes through `config::read_file`, the node logs "the loop waited for the disk", and a test fails on that line.

**Tests.** `bad-disks.test.mjs` puts pipes and looping links in the place of files. Each of its five tests failed without the fixes. `Loop.ADiskThatHangs*` covers the lane.

**Cost.** Each node has one more thread. A node whose disk hangs gives no verdict on a change, and does not obey `restart`.

**What is left.** An origin's loop still opens a new `data_dir` to judge it. Each name lookup reads `/etc/hosts` and `/etc/resolv.conf` on its loop.
