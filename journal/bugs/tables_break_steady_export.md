# Tables broke a steady export

**Found by.** An independent test, on real processes of 0.7.0.

**How it showed.** On a node with as many label sets as the manual allows, an export broke while it held half a write buffer.

**Cause.** Tables came out of the readers' allowance, and may take three quarters of it.

**Fix.** Tables within their limit have heap of their own.

**Test.** `TableMemoryTest.tablesWithinTheirLimitTakeNothingFromReaders`.

**Cost.** A storage node's default heap grows by three quarters of `--write-buffer`, which is 192 MiB by default. With a fixed `--heap`, the spare heap shrinks by as much.

**Not built.** To give back the regions that an export has not begun needs no heap. But it does nothing for one large region, nor for those that several workers have begun.
