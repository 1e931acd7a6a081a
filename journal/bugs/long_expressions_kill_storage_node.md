# Slow exports with long lists ended a storage node

**Found by** an independent test of the fix to [uncharged selectors](long_selectors_are_not_charged.md). 0.9.0 has it.

**How it showed.** Each export left out 150,000 meters by one expression of 980 KB, and its client read nothing. The 17th ended a `--small` storage node with a write buffer of 32 MiB. With the default buffer, 30 such exports slowed another token's writes to 2.4 s.

**Cause.** A node bounded its open scans by their coded tasks, 24 MiB in all. A compiled expression takes 14 to 39 bytes for each character, which no budget counted.

**Fix.** Before a scan compiles its expressions, it reserves 32 bytes for each of their characters from `--scan-memory`. The charge is at most a quarter of that memory, so no selector is refused for its length alone.

**Cost.** Such scans wait for memory as other large ones do, and an export gets 503 instead. A `--small` node runs two exports with the longest selectors at once. By its sizes, a default one runs about six.

**Test.** `ClusterReadTest.compiledExpressionsTakeTheScansMemoryAndABurstOfThemIsAnswered`.
