# Rolling up extreme values exhausted the heap

Found by an independent test of 0.7.0.

**How it showed.** Four days of a 50 Hz series that sent 1.7e308 ended a leader and then its heir.

**Cause.** Values beyond 1e290 stay points, and a series' whole month was held at once. Only the count of buckets was bounded. The reader had the same fault, since it cut slices by time and not by size.

**Fix.** A series is rolled up in pieces that fit the heap, and the reader walks its columns part by part (8c21691e). The bound on buckets and the slices are gone.

**Test.** `WholeBucketsTest.extremeValuesAreRolledUpAndReadInPieces`, which fails without the fix.

**Cost.** Such a series makes a file for each piece.

**Dropped.** Ending the rewrite's range early cannot serve, since one day's bucket alone may have four million such points.
