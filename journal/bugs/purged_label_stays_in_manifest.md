# An erased label stayed in the current manifest

- **Found by:** An independent test of the storage engine.
- **How it showed:** After `purged`, the newest manifest had the customer's whole key.
- **Cause:** A buffer that fills up is frozen in mid-numbering, so its manifest spells out the keys. Later manifests copied them until the next flush, and the delete found nothing to flush.
- **Fix:** 081af9ba. A manifest that reaches the end of a numbering drops its definitions. A purge ends the numbering, and sweeps only once a manifest has none.
- **Test:** `PurgeTest.noManifestKeepsTheKeysOfABufferThatFilledUp`. Seen to fail without the fix.
- **Cost:** At most one more flush and manifest for such a region.
