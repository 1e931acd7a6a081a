# A gateway testified before it had read its file

**Found by.** An independent test of [the fix for short rollbacks](short_rollback_goes_unseen.md), which left it.

**How it showed.** The gateway's disk took half a second to open the file. The rollback went unseen.

**Cause.** The gateway answered a summons meanwhile, and each replica asks only once.

**Fix.** It answers those summonses again once it has read the file. That costs nothing. Holding back the first answer would silence a gateway whose disk hangs.

**Test.** `GatewayWitnessTest.soDoesOneThatIsAskedBeforeItHasReadItsFile`.

The same test found that a damaged file of 1.5 GiB ended the gateway at its start. It now reads at most 1 MiB, which has no test.
