# Open: a panel of the fleet starves

Found by an independent test of 0.9.0 on real processes.

**How it showed.** A panel over 1.5M series takes many times as long beside rules of the fleet, or beside other work on its node's cores.

**Cause.** Not traced. A review of the design points to the low priority of long scans, and to the controller never hearing how long scans wait.

**Not yet tried.** Bounding each node's open scans by class at the gateway, and moving regions by the wait of scans.

**Test.** The script of this name, which is expected to fail.
