# DuckDB found no NaN in a Parquet export

Found by an independent test of bills in 0.9.0.

**How it showed.** `WHERE value = 'NaN'` selected none of the withheld bills.

**Cause.** The minimum and maximum leave NaN out. DuckDB orders NaN above all numbers, and decides filters by those bounds.

**Fix.** A page with a NaN has no statistics, and the library then writes none for its row group.

**Cost.** Readers cannot skip such a row group by value.

**Test.** `QueryExportTest.duckDbFindsTheWithheldBillsOfAParquetFile`.
