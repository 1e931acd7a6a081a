# A wide Parquet export broke off

**Found by** an independent test of exports. 0.9.0 has it.

**How it showed.** With 241 label columns, 4.8M points needed more than the query's 256 MiB.

**Cause.** Empty columns counted toward a page's size, so a page had about 1,000 rows. The library kept 256 bytes for each page of each column until the footer.

**Fix.** Only the labels that a row has count. Each row group has a writer of its own, whose description `ParquetFooter` keeps coded and compressed.

**Cost.** Files have no page indexes, so readers skip by row groups of about 1 MiB. The footer still grows with the row groups, and is charged.

**Test.** `ExportLimitsTest.parquetHasNoLimitOfPointsHoweverManyItsColumns`.

An independent check ran the script again, and it held.
