# `--purge` hung on a log node that was up but not ready

- **Found by:** An independent test of the operator's tools.
- **How it showed:** With a log node cut from its peers, there was no answer for 10 minutes, and then no cause.
- **Cause:** Such a node begins no wipe, and the controller gave up only on nodes that were down.
- **Fix:** 081af9ba. A node that has not been ready for 20 s counts too, and is named. The 504 has the cause.
- **Test:** `ErasureTest.aPurgeNamesALogNodeThatIsUpButCutFromItsPeers`. Seen to fail without the fix.
- **Cost:** `--purge` gets 503 while a node takes over 20 s to start. The purge goes on.
