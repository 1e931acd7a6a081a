# The failover of a nearly full table ended gateways

Found by an independent test of 0.9.0. A table had just under 2^22 texts, and 500 series arrived while its next leader loaded it. Each gateway that wrote them exited, also after a restart.

**Cause.** `KeyDictionaryWriter.continueFrom` added the provisional texts without asking whether the table was full. The leader told numbers of 23 bits, and the gateway's cache has 22. The two widths were separate constants.

**Fix.** There is one limit, `NumberCache.NUMBER_LIMIT`, which tests lower through `StorageSettings.tableTexts`. A table that would pass it is not continued: the numbers stay provisional until the next flush starts a new table, and gateways spell keys out meanwhile. A gateway skips a number that does not fit, since a leader of 0.9.0 can still tell one.

**Test.** `GatewayNumbersTest.aTableThatPassedItsLimitWhileItWasLoadedIsNotContinued` and `PackingTest.textsWhoseNumbersAreTooWideStaySpelledOut`.
