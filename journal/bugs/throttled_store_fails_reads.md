# A throttled store made reads fail

With 19 of 20 puts refused for all regions alike, queries waited 16 s or got 503. Three failures and another region's one success passed for a fault of the hot region alone.

It came with [leaving a stuck region's rows in the log](closed_region_refuses_shuffled_writes.md) (a90baf2a), and was found by an independent test of that. The mechanism was taken out (c671a854), and the script then held in one run. There is no test of its own.
