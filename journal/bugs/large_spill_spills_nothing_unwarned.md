# A large `--spill` spilled nothing, and the forecast promised days

**Found by** an independent test of store outages. With `--spill` over eight times the free disk, writes got 503 after 33 s of an outage, while the metric said 327,685 s.

**Cause.** An eighth of `--spill` was left free, however small the disk. The forecast looked at the disk only once files spilled.

**Fix.** What is left free is an eighth of the budget or of the disk's room, whichever is less. The room is measured every 5 s, and bounds the forecast.

**Test.** `SpillTest.theTimeLeftIsWhatAnOutageThenTakesToFillTheDisk`, on a disk that is smaller than the budget.

An independent check found `writesAreRefusedOnceTheBudgetOrTheDiskIsUsedUp` as strict as before: its bounds are the new spare exactly, and narrower.
