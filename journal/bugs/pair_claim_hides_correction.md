# A claim hid a correction

**Found by** an independent test of [7de4e273](pair_counted_twice_in_upgrade.md), which brought it. Before `--finalize`, an import corrected one of b's readings from 9999 to 231. When a's backlog arrived, 9999 was back.
And when a sent one of its own points again, corrected, after the finalize, b's 9999 showed in its place.

**Causes.** A claim outlived a later write to its time, so the import passed for b's sample, and a's hid it. And a replica's claimed and marked points were chosen among apart. a's marked point left a gap in its claimed copy, b filled that, and the filling hid the marked point.

**Fix** (1becb845). A claim is written after its sample. So a point that is later than all the claims at its time is a correction, and overrules them. It then counts as it does beside marked copies: it shows, and hides the other replica's twin.
A file does not know the order of its writes, so flushes and merges give an overruled claim the text `-`. A void would be a NaN to 0.5.0. And each replica now has one copy, of both forms, so there is one choice in place of two.

**Tests.** In `PairReadsTest`, `aCorrectionOfTheSecondReplicaOutlastsTheFirstsBacklog` and `aReplicaCorrectsItsOwnSampleAfterAnUpgrade` failed without the fix. The script holds with and without `--control` and `--resend`.

**Cost.** Not measured. A read of claims also looks for unclaimed points within its reach, and if there are any it holds all 32 minutes on either side. Reads, flushes and merges compare each claim's order with its sample's. Gateways write what they did.
0.5.0 overrules nothing. So a correction that it flushes or merges together with the sample, before its node is upgraded or after a rollback, still passes for that sample.

**What failed.** The first look for unclaimed points read the whole reach at once, and held 107,000 points of a 100 Hz pair. It now goes in the margins' slices.
Set aside on paper: to drop an overruled claim, which leaves a gap in the copy and so misleads its interval; and to compare values, which misses a correction to the very value that the hidden replica sent.
