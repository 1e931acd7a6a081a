# A bucket's last integer was rounded

Found by an independent test of 0.7.0.

**How it showed.** 1152921504606847035 exported as a float.

**Cause.** Every field of a bucket was a double.

**Fix.** The last value keeps its kind and bits (8c21691e). The columns always could hold integers, so the format is the same.

**Test.** `WholeBucketsTest.aBucketsLastPointKeepsItsType`, which fails without the fix.

**Cost.** None.

**Not repaired.** What 0.7.0 has rounded stays so.
