# A gateway's budgets added up to more than its heap

Found by arithmetic, after [a gateway died of a burst](full_caches_end_gateway.md). With `--heap 768MiB`, 60 unread answers and 150 busy writers then ended a real one.

| Budget of a default gateway | Size | MiB |
| --- | --- | --: |
| Unanswered writes | `--gateway-buffer` | 512 |
| Two queues for parsers, the pool's parsers, the handover, and writes that wait for a count of series | A quarter of it each | 640 |
| The least that keys' numbers keep | A quarter of it | 128 |
| Queries, and copies of regions' summaries | 1.25 times `--query-memory` | 640 |
| Arriving bodies and long heads | 3/16 of 2 GiB | 384 |
| One large request, the HTTP threads' parsers, the young generation, and an allowance for connections | 256, 128, 256 and 128 MiB | 768 |
| In all | | 3,072 |

The heap had 2,048 MiB. The earlier estimate of 2.4 GiB had left out the smaller budgets and the young generation.

**Fix.** The default heap is that sum. The budgets for queries and bodies were shares of the heap, and would have grown with it. They now keep their size until the heap has room for more.

**Not chosen.** Smaller budgets. To fit 2 GiB, the buffer would have to fall to about 100 MiB. A request's rows may take a third of it, so an OpenTelemetry collector's usual batch would be refused for good.

**Second fix, for smaller heaps.** At first those only logged a warning. Now every budget that is not set shrinks by one factor, until all fit beside the last row, which shrinks with heaps under 2 GiB.
A request's rows keep their former limit, since that row has room for one. The same load leaves heaps of 768 and 512 MiB running.

| Heap | Buffer, and memory for queries | A request's rows |
| --- | --: | --: |
| 3 GiB | 512 MiB | 170 MiB |
| 2 GiB | 284 MiB | 170 MiB |
| 1 GiB | 85 MiB | 85 MiB |
| 512 MiB | 42 MiB | 48 MiB |

Sizes that the operator sets are kept, with a warning if they cannot fit. `--small` is unchanged, and its budgets exceed its heap. That load did not end one at its default heap, or at 512, 384 or 256 MiB, perhaps since it parses on one core. The same fix is left to try there, and would change the sizes under most tests.

**Test.** `JvmOptionsTest.aGatewayGetsAHeapForAllItsBudgetsAndThoseDoNotGrowWithIt`. `aGatewaysDefaultBudgetsFitAnyHeapThatItGets` covers the second fix. They check the sizes, and would not notice a new budget.

**Cost.** A default gateway takes 1 GiB more. A smaller one refuses writes sooner in a stall, and large queries that used to fit can get 422.

**Tried since, with `--small`.** Two runs with 60 unread answers, 300 writers of large bodies and a paused storage node did not end the gateway. It refused most writes, and its process peaked at 1.4 GiB. So its sizes stay as they are.
