# An old node that started as it was forgotten was missed by `upgrade --finalize`

- **Found by:** An independent test.
- **How it showed:** A gateway of 0.5.0 started while its forgetting waited for a slow store. Finalizing succeeded, and it ran on.
- **Cause:** Forgetting deleted every record of the id, those made after the controller's answer too.
- **Fix:** 823423b6. The records are listed before the controller is asked, and only those are deleted. Their processes are [fenced](forgotten_old_node_rejoins.md), which covers one that has stored its record and is not yet heard.
- **Test:** `FormatLevelTest.aNodeThatStartsAsItIsForgottenStillCounts`, which calls a new method and so cannot run without the fix. Only the reproduction on real processes shows the order of the calls.
- **Cost:** See the other file.
