# An order to drop an unknown child region stopped a storage node

- **Found by:** A lead from reading the code. It was not shown on real processes.
- **How it showed:** In a test, with a delete pending, the order threw `ArrayIndexOutOfBoundsException`.
- **Cause:** The node built the region in order to close it, and looked up the parent of a split that it had not heard of.
- **Fix:** 74caf5a3. An order to drop a region that is not open does nothing.
- **Test:** `EarlyOrderTest`. Seen to fail without the fix.
- **Cost:** None.
