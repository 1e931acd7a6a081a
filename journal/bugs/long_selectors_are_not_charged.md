# Long selectors were charged to no budget

**Found by** reading for the mistake behind [long filters](long_extra_filter_kills_gateway.md). 0.9.0 has it.

**How it showed.** Sixty listings at once, each with 900 KB of regular expressions in `match[]`, were all parsed together on a `--small` gateway. Many timed out after 30 s. No node ended.

**Cause.** A query's text was charged before it was parsed, but `match[]` and `extra_filters[]` were not.

**Fix.** Every read is first charged 24 bytes for each of their characters.

**Cost.** Such reads can get 422 or 503 for memory, as long queries can.

**Test.** `ExportLimitsTest.selectorsAreChargedBeforeTheyAreParsed`.

An independent check sent one request of about 1 MB to each of ten routes. Another token's writes and reads all succeeded, within 0.13 s. Bursts ended [a storage node](long_expressions_kill_storage_node.md) and [a gateway](format_query_kills_gateway.md).
