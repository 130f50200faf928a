# Units, the image and the walk-through

## The problem

An independent tester (a model) needed twelve steps for a fleet, found no unit for push or for a joined edge, and no image. The manual had each step somewhere, and no page that went from DNS to an upgrade.

## Units

| Question | Chosen | Not chosen |
|---|---|---|
| A unit for enrolled hosts | A drop-in for the instance `joined` of each role's unit, which replaces only its commands | *Three more units:* each change of capabilities or sandbox would be needed twice |
| One command on a host | `tidewave-join`, a script that stores the token and starts that unit | *A command of the program:* it would have to know systemd and the package's paths |
| Push's token | A file that the group can read | *`LoadCredential`:* that is a copy from the start, so push would miss a rotated token |

## The image

mmdebstrap installs the package into Debian's essential set, and umoci wraps that as one layer. It needs no base image. The archive had 61 MB and took 43 s on a busy machine.
The user's number was 10000 at first, and the package then failed to install: `adduser --system` refuses a user outside the system's range. It is 900.

**No container has been run from it.** The build machine has no container engine, and crun 1.8.1 refused to start there: "cgroups in hybrid mode not supported".
So `tests/long/image.test.mjs` only unpacks it, and checks its user, its volume and the program's libraries. The manual's podman commands, and `make image` without root, were not tried either.
An earlier tester ran nodes outside the image as a first process, without root and on a read-only root, and they worked.

## The walk-through's test

`production.test.mjs` feeds the page's blocks to one shell. Each of eleven hosts has its own network, and its own overlay of `/etc`, `/usr` and `/var`. So `apt-get` installs the real package, and its scripts make the user.
Names come from Pebble's DNS server, and certificates from Pebble by way of lego. The first package has `tidewave-earlier`, so the upgrade raises a real level, though between two builds of one source.

`ssh`, `sudo` and `systemctl` are stand-ins. The last runs the installed units' command lines with their user and capabilities. **systemd itself has not run these units:** `systemd-analyze verify` accepts them, but their sandboxes and restarts are untested.

Its 20 viewers verify the certificate on a new connection for each request, and poll every 0.5 s for 2 s segments. In seven runs on a busy machine, the longest time between two segments was 2.4 s on three cores, 3.3 s on two,
and 3.3 to 4.3 s with all hosts and Chromium on one. The one run that was traced had its longest while packages were being installed, and none over 2.9 s at the origins' restarts.

What the test caught while the page was written:

- The page gave push the origins' control port, 9004, for their HTTPS port.
- A host saw the machine's own `eth0` in `/sys`, until each got a sysfs of its own.

ffmpeg 5.1 writes WebVTT with no `X-TIMESTAMP-MAP`, so cues count from the media's zero. The page uses fMP4, whose times start there, and the test holds hls.js's cues within 0.2 s of their picture.
Its feed is Matroska, because ffmpeg cannot put text subtitles into MPEG-TS. Teletext was not tried. With that feed ffmpeg's master has no `CODECS`, which hls.js does not need. Other players were not tried.
