# Independent tests for 0.9.0

Each section is by a test that had no part in the code. The stated limits have [their own verdicts](limits-without-a-fix.md#an-independent-check).

## Writes and OTLP

These ran once each on real processes, at 1adf35a2 and after the fixes.

| Tried | Result |
| --- | --- |
| Lines in s, ms and µs without `precision`; JSON lines with two values | Refused, with the remedy, and the good lines beside them were kept. Minutes and hours are too small to be told from examples, and still land in 1970 |
| 3 to 20,000 untimed lines of a series | All were counted by a query, and came back from an exact export. Past 1,000, the import of a plain export is refused |
| 16 senders of untimed lines through two gateways, with three moves | 1,643,466 of 1,643,466 points, and each sender's in order |
| Command lines on a resource, a scope and a point | Not in the store, the nodes' directories or their logs. A `read` token got the digest's key from none of 18 paths |
| Deltas, `target_info`, deletes, retention, a pair, an export and a restore with exact names | Right. A restored cluster has another key for command lines, so such processes begin new series. The manual now says so |
| Fifteen expressions with `__type__` and `__unit__` | Joins were right. Beside 0.8.0, at either the gateway or the storage nodes, a join gives what 0.8.0 gave |
| Pieces into storage nodes of 0.8.0, through a move and through a kill | Every bucket once. The split was refused, as the region had one partition key |
| The switch of names around an upgrade | Refused until the finalize, and the series went on |
| Histograms by the thousand into one region | **Three bugs**, one of which ended the gateway. [All are fixed](otlp-names-as-sent.md#what-a-test-on-real-processes-found) |

`WriteInPiecesTest` also passed once at 25 MB, where pieces are held back, through its split, move, power loss and 504. Rollups and erasures were not crossed with these.

| Changed test | Verdict |
| --- | --- |
| `LocalCluster.write`, `RemovalScopeTest`, `ArgumentsTest` | They send `precision=ns`, as the change intends. Their checks are the same |
| `OtlpTest`, `InAndOutTest`, `ClashingNamesTest`, `ExpiryTest`, `ArrivalTimesTest` | They follow the exact names, the id that deltas need, or a new signature |
| `RegionShareTest`, `DecodedCostTest` | OTLP's 413 became a stored write, as intended, and JSON lines keep it. **Weaker:** no test had replicas that count together towards it. `DecodedCostTest` now has |
| `ParserFuzzTest` | **Weaker:** it had stopped fuzzing Prometheus' names. It runs both namings again |
| `WritePiecesTest` | Its sizes shrank with the limit that the rows carry, and its checks are the same |
| `known_otlp_resources_share_series` | Its half on types is a stated limit, and it gained two cases |
| `otlp_deltas_of_one_step_overwrite` | As strict: a refusal must name the remedy, what got 200 must add up, and the control must store both |
| `otlp_infinite_bound_reported_lost`, `delta_histogram_named_as_counter` | They only gained an instance id |
| `otlp_resource_multiplies_into_413` | Stricter. It now sends a default batch, and again past a token's limit |
