# After a command as root no node could start

**Found by:** the review of release 5c03064.

**How it showed.** `export` as root left `node.keys` to root, with mode 0600.

**Cause.** A file was replaced by a new one of the caller's, even if it was the same.

**Fix.** `write_file` leaves what is unchanged, keeps owner, group and mode, gives root's new files to the folder's owner, and
syncs the folder. It follows a symbolic link, unless that would let the link's owner have root overwrite somebody else's file.

**Test.** `safe-commands.test.mjs`: "root leaves the folder's files".

**Cost.** One more sync for each file that changes.
