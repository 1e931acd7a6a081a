# One stuck region filled the log's disks for all

Its rows stayed in the log without a bound, until writes with no row for it got 503 too.

It came with [leaving a stuck region's rows in the log](closed_region_refuses_shuffled_writes.md) (a90baf2a), and was found by an independent test of that. The mechanism was taken out (c671a854), and the script then held in one run. There is no test of its own.
