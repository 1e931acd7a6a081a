Superseded: it no longer arises, since [no node runs beside 0.5.0](../old-releases.md).

# The step for a renamed bucket stops at tags `rp` and `exported_rp` together

Open. **Found by** an independent test of 893473e2, with 18 shapes of tags.

**How it shows.** The import stops at a duplicate label, and the old points stay. In one run, series with a tag `db` that named their own bucket moved to another series than new writes use.

**Cause.** The step's `sed` knows only part of how a gateway renames tags that clash.

**Not built.** More cases in the `sed`. No fix was tried.

**Test.** The script of this name.
