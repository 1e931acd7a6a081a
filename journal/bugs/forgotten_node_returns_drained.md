# A forgotten node came back drained

Found by an independent test of the operator's tools.

**How it showed.** A storage node was drained, stopped and forgotten, as the manual says. A new node with its id got no regions.

**Cause.** Forgetting only hid the node's record, which its return revived with the drain.

**Fix.** A forgotten node that returns is not drained. It costs nothing.

**Test.** `TakeoverTest.aForgottenNodeReturnsUndrained`.
