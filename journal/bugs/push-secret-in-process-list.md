# Another local user can upload through a bare {url} (open)

**Found by:** a review of what the manual admits.

**How it showed.** A user who reads the URL in the list of processes, uploads and closes at once passes push's check of owners. It needs a command with `{url}` but no `{url}/`.

**Cause.** The kernel forgets a socket's owner when it closes.

**Fix.** None yet. Refusing such connections would lose uploads at random for every script that hands a bare `{url}` to ffmpeg, which closes without waiting. A secret in the environment would be back on ffmpeg's command line. Neither was built. On a shared machine, give the script `{url}/live`.

**Test.** `tests/known_issues/push-secret.test.mjs`.

**Cost.** None.
