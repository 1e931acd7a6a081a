# A starting gateway answered queries with the default lookback

Found by an independent test of reads.

**How it showed.** With a lookback of 20m, each client's first query after a restart gave a sum of 5 for 15, with status 200.

**Cause.** A read copied the lookback on arrival, and then waited for routes. It is the [same mistake as in writes](starting_gateway_ignores_settings.md).

**Fix** (d0fa025f). Every read first waits for the [lease on the settings](cut_storage_drops_backfill.md). That covers the reads behind deletes,
dry runs and `/admin/locate` too.

**Test.** `StartingNodesTest` keeps a real gateway from reading its settings. Without the fix, a query got 200 and lacked its series.

**Cost.** A read at a gateway that cannot join gets 503 after 5 s, where it waited 15 s for routes.
