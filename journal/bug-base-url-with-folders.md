# A base URL lost renditions, and a remote ad got the programme's bytes

**Found by:** a tester of packagers and players.

**How it showed.** Shaka Packager with `--hls_base_url` and a folder for each rendition: all but one rendition were never listed. And an entry for an ad on another host,
`https://ads.example/spot/seg0.ts`, got 200 and was listed with the programme's own `seg0.ts`.

**Cause.** A URL on another host was cut down to its file name.

**Fix.** `base_url.cc`. The longest uploaded path that a URL ends with is meant, as for a master, and the playlist's other entries of that folder follow it. A listing notes
its URL's host and folder, and an upload that has only been listed under others is not meant. That was first checked where bytes are repeated, but unnamed runs
and replies have other ways to a file, so the entry now gets a path that no upload can have.

**Test.** `FileNames.ABaseUrlMayLeadIntoEachRenditionsFolder` and `AnAdOnAnotherHostIsNotTheProgrammeOfTheSameName`. Both failed without the fix.

**Cost.** A playlist none of whose URLs has been uploaded waits 0.5 s. If its only segment comes later than that, into a subfolder, it is lost.

**What is left.** A remote file whose name is that of an upload that no playlist has listed is taken for that upload. Those are the requests of a packager with a base URL.
