# Long selectors were charged to no budget

**Found by** reading for the mistake behind [long filters](long_extra_filter_kills_gateway.md). 0.9.0 has it.

**How it showed.** Sixty listings at once, each with 900 KB of regular expressions in `match[]`, were all parsed together on a `--small` gateway. Many timed out after 30 s. No node ended.

**Cause.** A query's text was charged before it was parsed, but `match[]` and `extra_filters[]` were not.

**Fix.** Every read is first charged 24 bytes for each of their characters.

**Cost.** Such reads can get 422 or 503 for memory, as long queries can. A storage node still bounds its scans' tasks only by their coded size, 32 MiB in all, and not by what they take once compiled.

**Test.** `ExportLimitsTest.selectorsAreChargedBeforeTheyAreParsed`.
