# A `__type__` broke off an exported join

Found by an independent test of clients and connectors.

**How it showed.** Every export of `a / b` lost its connection after a megabyte or two.

**Cause.** The join by stored keys stops at such a series, and an export that has begun cannot plan again.

**Fix.** The export first looks for either label among its series.

**Cost.** One look-up. A first such series that is written during the export still breaks it off, and a repeat then works.

**Test.** `QueryExportTest.aFewSeriesWithATypeDoNotBreakOffAJoin`.
