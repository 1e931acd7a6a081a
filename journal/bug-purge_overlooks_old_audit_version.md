# A purge does not wait for the old version of a page that was masked

Open. **Found by** an independent test of [the masking at the finalize](bug-delete_before_finalize_audited_in_clear.md).

**How it shows.** On a versioned bucket, an erasure by regular expression ends before the finalize. Masking its page leaves an old version with the expression in clear, and `--purge` answers 204. After one more delete it rightly gets 409.
A lifecycle rule removes the version in time.

**Cause.** `TraceKeeper` is done once old versions are gone through the latest delete, and masking does not reopen that.

**Not tried,** for lack of time: a `--purge` could list the old versions of the audit whenever pages have been masked.

**Test.** The script of this name.
