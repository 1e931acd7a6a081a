# A purge left a broken upload in a directory store

- **Found by:** An independent test of deletes, retention and tokens.
- **How it showed:** A node was killed in a flush. After `purged`, the whole file lay in `.staging`.
- **Cause:** No listing shows that folder, and only a process that started an hour later cleared it.
- **Fix:** 9846399b and 081af9ba. The purge's last step gives the uploads that it finds there 3 s to finish, and deletes the rest.
- **Test:** `DirectoryStoreTest.anUploadThatACrashBrokeOffCanBeCleared`, which calls the new method and so cannot run without the fix. Only the reproduction on real processes shows that a purge calls it.
- **Cost:** An upload that takes over 3 s more at that moment fails, and is repeated.

A backup's target is not cleared in this way: its broken uploads go when a run begins over an hour later.
