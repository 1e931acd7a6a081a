# A controller without the store kept a slow node

Found by an independent test of 0.9.0 on real processes.

**How it showed.** The controller alone could not reach the store. A storage node that stuttered was `slow`, and still led its region after 45 s.

**Cause.** The store counted as away whenever the controller's own calls failed, and a slow node then keeps its regions.

**Fix.** The controller then has five storage nodes probe the store, and goes by their median. Their reports alone would not do, since an idle node notices no outage. The region left after 5 s.

**Cost.** Five probes a second at most, while the controller's calls fail.

**Test.** `SlowNodesTest.aSlowNodeLosesItsRegionsIfTheStoreFailsOnlyControllers`, and the script of this name.
