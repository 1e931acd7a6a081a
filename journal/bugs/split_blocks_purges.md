# Shared files that had lost their first part blocked all purges

- **Found by:** An independent test of deletes, retention and tokens.
- **How it showed:** After retention and a split, a delete stayed `purging` and the parent's folder kept its files.
- **Cause:** The remaining parts counted as the rest of the child's own file before them, and only a group's first file was tested for being shared.
- **Fix:** 081af9ba. A group with any shared file is rewritten.
- **Test:** `PurgeTest.sharedFilesThatHaveLostTheirFirstPartAreRewritten`. Seen to fail without the fix.
- **Cost:** The child's own file in that group is rewritten once more.
