# Waiting queries with large forms ended a gateway

**Found by** an independent test of 0.7.0. 1,500 queries with forms of 9,900 parameters waited for a paused storage node. In about one run of five the gateway ran out of heap.

**Cause.** A form's body was released once it was decoded. Its parameters took three times as much, and nothing counted them.

**Fix** (19ae31e0). Parameters are charged to the [budget for heads](../request-memory.md#heads) before they are decoded, and until the answer. Past it the request gets 503.

**Cost.** A default gateway lets about 40 such forms wait.

**Test.** `HeadMemoryTest.formsCountUntilTheyAreAnswered`, which fails without the fix, and does not depend on timing as the script does.

**Left.** The charge ends with the connection. A write whose client has left keeps its URL's parameters until it ends.
