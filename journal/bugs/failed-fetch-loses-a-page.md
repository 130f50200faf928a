# Failed fetches counted as proof that a page was lost

**Found by:** a design review. We reproduced it in virtual time.

**How it showed.** An origin lacked a page of the archive, and for five minutes its peers answered 503, or could not open files. It then deleted its good copies of the page's segments.
Conversely, while any page was unread, nothing at all was deleted.

**Cause.** A fetch gave only "no body". And a peer answered 404 when its read had failed.

**Fix.** A peer answers 404 only if the file is absent or has wrong bytes. A page is lost only if both say so, and this origin is as sure of itself.
An unread page keeps only the copies that were here when it was first missed, as it can name no later upload.

**Test.** `UnreadPage.*`.

**Cost.** Eight bytes of memory for each stored file. While a page stays unread, an origin keeps what it had then, or at its last start, beside what is in use.
