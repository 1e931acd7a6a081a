# A burst of long texts to format ended a gateway

**Found by** an independent test of the fix to [uncharged selectors](long_selectors_are_not_charged.md). 0.9.0 has it.

**How it showed.** Sixty `format_query` requests of 1 MB at once ended a `--small` gateway with a buffer of 128 MiB. The same texts as queries got 200 or 503.

**Cause.** `format_query` and `parse_query` parsed their text twice, and compiled its expressions, without the charge that a query pays first.

**Fix.** `Query.check` charges as planning does, and runs before the tree is built.

**Cost.** Such requests can get 422 or 503 for memory.

**Test.** `ExportLimitsTest.selectorsAreChargedBeforeTheyAreParsed`.
