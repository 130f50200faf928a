# Another local user could upload through a bare {url}

**Found by:** a review of what the manual admits.

**How it showed.** A user who reads the URL in the list of processes, uploads and closes at once passes push's check of owners. It needs a command with `{url}` but no `{url}/`.

**Cause.** The kernel forgets a socket's owner when it closes.

**Fix.** Push chose the weaker check by the form of the command, which no operator would guess. Now every URL has the empty user name that makes ffmpeg wait, and every connection needs a known owner. `--insecure-plain-url` gives the old behaviour, and its name and help say what it gives up.

Refusing unknown owners on a plain URL was rejected: ffmpeg closes without waiting there, so it would lose uploads at random. A secret in the environment would be back on ffmpeg's command line.

**Test.** "another user who closes at once cannot upload" in `push.test.mjs`.

**Cost.** A script whose HTTP library refuses `http://:@` needs the flag.
