# Look-ups named a series that had no points left

Found by an independent test of files and reads.

**How it showed.** Two deletes each took one of a customer's two readings. A look-up for a day between them still listed the customer.

**Cause.** A look-up lists a chunk by its bounds, and a file by its index, so on the strength of points outside its range. But two places asked only whether anything was gone *inside* the range:
`ErasingScan` for each chunk, and `RegionView` when it chose which deletes and rules apply to a file.

**Fix** (1b48d18a). For a look-up, `RegionView` applies all of a file's deletes and rules. `ErasingScan` reads a chunk that runs past the range if something is gone between the range's end and the
chunk's. Otherwise the chunk's last point is there, and the series may be named.

**A wrong guess.** We first changed only `ErasingScan`. That mended the case of two deletes, whose joint bounds span the range. A test with one point expired and one deleted still failed, and led to `RegionView`. There
a plainer case turned up: after one delete of a whole series, a look-up without `match[]` for a later range of the same file still listed it.

**Tests.** `DeletedLabelsTest`. Its three cases of a series with no points failed without the fix.

**Cost.** Until the purge, a look-up pays for a file's deletes whatever its range, as one without a range always did. This was not measured. No format changed.
