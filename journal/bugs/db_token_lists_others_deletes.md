# A token of one db was shown other dbs' purged deletes

Found by an independent test of deletes, retention and tokens.

**How it showed.** `GET /admin/deletes` gave a confined token the id, time and bounds of every purged delete.

**Cause.** A delete is listed if all its selectors name the db. A purge drops the selectors, and all of none is true.

**Fix** (faa5f68e). The audit already keeps each delete's selectors for good, with digests for values. For purged deletes the gateway looks for the digest of the token's db there. So a tenant still sees
its own deletes reach `purged`, those of 0.5.0 included. A delete with no line in the audit is shown only to tokens without a db.

**Other routes.** The other calls that a confined token may make are writes, reads, deletes and dry runs. Each takes its db from `ExtraLabel.of`.

**Test.** `TokenSightTest.aDbsTokenSeesItsOwnPurgedDeletesAndNoOthers`, which failed without the fix.

**Cost.** A confined token's listing reads the object store if any listed delete is purged, and gets 503 if that fails. No format changed.

**Not chosen.** A new field with the purged delete needs a new stored format, and so would wait for an upgrade to be finalized. Keeping `{db="x"}` as its selector would leave a label value after the purge, and
whatever applied that delete again would take the whole db.
