# A look-up listed the marks of replicas

**Found by** a review of [e830f3ce](../ha-pairs-at-read-time.md). `/api/v1/label/U__/values` gave the replicas' names, each with a byte that is not UTF-8.

**Cause.** `U__` is the escaped form of the empty name. With no matchers, values come straight from the indexes, which hold a mark as a label with no name.

**Fix** (0b6a381d). That name has no values. It costs nothing.

**Test.** `PairReadsTest.lookUpsNameAPairOnceAndADeleteTakesBothCopies` failed without the fix.
