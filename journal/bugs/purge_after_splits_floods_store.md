# Open: a purge after splits floods the store

Found by an independent test of 0.9.0 on real processes.

**Trigger.** Plain (a purge soon after splits, on a store of 100 calls/s).

**How it showed.** 7,400 calls in 110 s, and not done. With 128 regions it took 29,530 calls, against 1,666. Once the ancestors' files were gone it still took 7,270. Growth is quadratic, and 150 nodes get their 12,000 regions by splits.

**Cause.** In each purge sweep every region lists both folders of every ancestor (`SharedFiles.list`). While an ancestor holds anything, each also lists and loads every manifest of all its heirs (`unnamedAmong`).

**Not yet tried.** Let only an ancestor's first descendant sweep it, as routine sweeps do, once the controller has seen all heirs rewritten. Record emptied ancestors, and skip them.

**Test.** The script of this name, which is expected to fail.
