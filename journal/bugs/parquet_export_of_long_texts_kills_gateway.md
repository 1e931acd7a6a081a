# Parquet exports of long texts ended a gateway

**Found by** an independent test of the limits of reads. 0.9.0 has it.

**How it showed.** Four exports of texts of 250 KB each kept half of what they had sent, until the heap was full.

**Cause.** The library held each row group's least and greatest text until the footer, and cut them only then.

**Fix.** Statistics get a text's first 128 bytes, and an upper bound made from those. The footer is also [kept coded](wide_parquet_export_breaks_off.md), and charged at its real size.

**Cost.** None.

**Test.** `ParquetColumnTest`, and `ExportLimitsTest.parquetsStatisticsBoundTextsThatTheyCut` through DuckDB.

An independent check ran the script again, and it held. In Arrow's reader, the statistics of 205 columns of long texts bounded their values, and files of up to three row groups and 5M rows had the right sums.
