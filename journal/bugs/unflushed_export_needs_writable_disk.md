# A log directory on a read-only disk could not be exported

**Found by.** An independent test of the operator's tools. 0.7.0 has it too.

**How it showed.** `unflushed --export` on a read-only mount ended with `lock: Read-only file system`.

**Cause.** It opened the lock, and then each of the log's files, for writing.

**Fix.** It takes a shared lock, opens the files only for reading, and syncs none. That costs nothing.

**Test.** `LocalDiskTest.aReadOnlyFileIsNotOpenedForWriting`. Only the script has a read-only mount, and so covers the lock.
