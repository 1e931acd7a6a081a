# One stuck region failed queries of all regions

Once its rows stayed in the log it could not be read, and every query without the partition label needs it.

It came with [leaving a stuck region's rows in the log](closed_region_refuses_shuffled_writes.md) (a90baf2a), and was found by an independent test of that. The mechanism was taken out (c671a854), and the script then held in one run. There is no test of its own.
