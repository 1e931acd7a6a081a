# A late upload made the restore of a sound store fail

**Found by.** The journal or the manual admitted it. An independent test showed it on real processes at 835166c9.

**How it showed.** A leader died with a manifest on its way. The next leader deleted the file that only this manifest listed, and then the manifest landed. A restore from the store took it for
the newest, and reported a missing file.

**Cause.** Without the log, the newest manifest counts. That holds only while its files stay, and a leader deleted an earlier epoch's unlisted files with no manifest of its own in the store.
A leader that lost its region after a failed put did the same with its own files.

**Fix.** b58164ba. A sweep keeps an earlier epoch's data files until its own epoch has committed a manifest, and has one stored if none is due. A leader whose last put is in doubt leaves its
files to that sweep. So a manifest that has lost a file this way is never the newest.

**Test.** `LateManifestTest`, after a failover and after a move. Both fail without the fix.

**Cost.** At most one more manifest and checkpoint for each epoch, in a region that has such garbage and has not flushed since. A purge there waits for it. No format changes. Leaders of 0.5.0
still delete as they did.

**Not chosen.** Having the restore fall back to the manifest before. The store looks the same when it has lost a committed file, and that must not pass in silence.
