# Level 5 goes

0.10.0 runs at format levels 6 and 7, so every gate on a feature of level 6 could never be false again. `FeatureTest` named them. They went, with the code that only ran below them and the tests of those refusals.

## What stayed

Three conditions on `FIXED_RANK` remain, in `Frames`, `RegionWritePath` and `Compactor`, and `FeatureTest` excuses just those. No cluster can take their other branch. But what 0.8.0 stored, in which a replica's sample replaces a correction, must open for good.

| Option | Verdict |
| --- | --- |
| Delete them, and rely on the saved clusters | Those hold a few dozen fixed contests. `RankTest` and `PairsTest` draw thousands, and would go |
| Clear the frames' flag in the simulator's network | The compactor would settle the contests while the test still wrote more, so it needs its condition anyway |
| **Keep the three** | Chosen. They cost a comparison each |

## What the raise broke

Tests that opened a saved cluster of an earlier release had run at level 5 without saying so. `PairCopiesTest` wrote a replaced point that way, and now has the real 0.8.0 write it.
Scripts that start on 0.8.0 pass through a finalized 0.9.0. Those that test the time before a finalize now start on 0.9.0, where their first triggers no longer exist.

`UpgradedAnswersTest` now has 0.9.0 as its model. `SavedPairsTest` covers histories that 0.8.0 wrote.
