# Ingest no longer guesses who sent a file

## The problem

Up to 0.3.0 an encoder could restart at one URL, and the binder inferred from paces, addresses and connections which start each request belonged to. Three designs had tried that.
A design review mixed two stock ffmpegs in 9 of 12 channels, and in 6 of 6 under one number. The proofs in [the contract's entry](ingest-contract.md) show that no receiver can be right if it accepts such requests. Nothing shows that it must accept them.

## The decision

1. An upload says which start it belongs to, or gets 400 from its first request (`gateway/identity.cc`).
2. A number is good for one start. A second content or name closes the run (`binder/copies.cc`).
3. An appliance with a fixed URL sends a source's name, dates, and the time in its file names (`binder/appliances.cc`).
4. The inference is deleted. A switch would have kept its code and its bugs.

## What it costs

- Encoders at a URL with no number stop until they use push, a number or the appliance's form. OBS's own HLS service cannot.
- A second encoder under one number takes the first off the air too. So does a key, an init segment or a slate that is replaced under one name.
- An outvoted copy stays out for the rest of its run, even if the two others die.
- A run in three copies waits for its second copy, and up to 0.5 s a segment for 30 s after two have gone. In the random broadcasts on a healthy network, the 99th percentile from arrival to listing went from 2 to 9 ms of virtual time. Push does not wait.
- Facts have other fields, so origins cannot run beside those of 0.3.0. Old folders open whole, and their runs with no number get no more segments.

## What failed on the way

- **The review's rule alone** mixed two encoders that number from a clock, in 8 of 20 broadcasts: the second lists a number before the first gets there. So a playlist that begins a new list waits until the old list is overdue.
- **Outvoting an init segment** listed the old one when its replacement had reached one origin of three, in 4 of 100 seeds. Only segments are outvoted now.
- **Always demanding two copies** would stop a stream whose other copies have died, and ffmpeg's `tee` never brings one back. It was not built. A file that is alone for 0.5 s is listed.
- **A new run at each playlist that shares no name with the last** split an appliance's run after an outage, and its backlog was then listed out of order. Dates that have risen with the numbers now keep it in its run.
- **A window of gaps** shares no name with the next, and looked like a second encoder. Gaps are noted by their dates.
- **Refusing a leading zero** in a clock's reading refused ffmpeg's names for `v0.m3u8`.

## Figures

`build/simulate_ingest '^new_names/(?!ring|repl|intr)' --seed 41000001 --seeds 150` played appliances on seeds that no fix had seen. None had a wrong listing. Three of 130 with a diverging copy had an untrue reply.
One lost 53 segments, as a restart that read its playlists back inherited another run's end. That was fixed afterwards. The other losses are the same with numbered runs.

`tests/data/open-findings.txt` has what is left on the usual seeds. With a file that is replaced under one name, wrong listings fell from 21 of 100 to 1.
**Some broadcasts that break the contract are worse.** Of 480 crash loops under one fixed number, 2 were wrong and 1 had an untrue reply. Now 8 are wrong and 6 have one, as their restarts show no second content in time. In the others a restart closes the run, where it used to go on air.
