# A stuck region's new leader ran out of heap as the store healed

In 2 of 4 runs with `--small --write-buffer 256MiB`, and in neither of two with the default heap. The cause was not established, so one run that holds proves little. The room that a failover may borrow has stayed, and may have a part in it.

It came with [leaving a stuck region's rows in the log](closed_region_refuses_shuffled_writes.md) (a90baf2a), and was found by an independent test of that. The mechanism was taken out (c671a854), and the script then held in one run. There is no test of its own.
