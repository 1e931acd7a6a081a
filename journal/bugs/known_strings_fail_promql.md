# PromQL was refused for text that it would skip

**Found by** an independent test, from an admission in the documents. `sum_over_time` of a series with one number and 200 texts of 250 KB got 422.

**Cause.** The scan held and charged the text, and PromQL then passed over it.

**Fix** (c683c5a9). A scan whose guard does not want text, which is any but an export's, gets every string as an empty one. The points themselves must stay: a string hides an older number of the same time, and counts in the choice between a pair's copies, which never looks at its text.

**Test.** `AwkwardReadsTest.promQlHoldsNoTextThoughTextHidesANumber` failed without the fix, in a buffer and in a file.

**Cost.** None. A file's text is still read and decoded, a string at a time.
