# A base URL lost renditions, and a remote ad got the programme's bytes

**Found by:** a tester of packagers and players.

**How it showed.** Shaka Packager with `--hls_base_url` and a folder for each rendition: all but one rendition were never listed. And an entry for an ad on another host,
`https://ads.example/spot/seg0.ts`, got 200 and was listed with the programme's own `seg0.ts`.

**Cause.** A URL on another host was cut down to its file name.

**Fix.** `base_url.cc`. The longest uploaded path that a URL ends with is meant, as for a master, and the playlist's other entries of that folder follow it. A listing notes
its URL's host and folder, and an upload that has only been listed under others is not meant. That was first checked where bytes are repeated, but unnamed runs
and replies have other ways to a file, so the entry now gets a path that no upload can have.

**Test.** `FileNames.ABaseUrlMayLeadIntoEachRenditionsFolder` and `AnAdOnAnotherHostIsNotTheProgrammeOfTheSameName`. Both failed without the fix.

**A second fix.** A tester of the fixes to ingest found two faults in it. A late segment that was the first of its folder got a bare name, and its path a playlist later, which
looked like a restart. It now follows the base of its host. And an ad that came again under another of the packager's hosts was lost. Hosts that the playlist shows to stand for uploads
now count as one. `ALateSegmentMayBeTheFirstOfItsFolderUnderABaseUrl` and `AnAdMayComeAgainUnderAnotherOfThePackagersHosts` failed before.

**Cost.** A playlist waits 0.5 s if nothing shows the base of its newest URL. If that segment comes later still, into a subfolder, it is lost.

**What is left.** A remote file whose name is that of an upload that no playlist has listed is taken for that upload. Those are the requests of a packager with a base URL.
