# The step for a renamed bucket failed on a tag named `rp`

**Found by.** An independent test of the changelog's step, from 0.4.0, on real processes.

**How it showed.** With `m,rp=x` in the bucket `grid/raw`, the import stopped at `Duplicate Object property "rp"`, and so did each repeat. The old points stayed.

**Cause.** The step's `sed` added `rp` to a line that had one.

**Fix.** 893473e2. It first does what a gateway does: `rp="raw"` goes, and any other value is kept as `exported_rp`.

**Test.** `RenamedBucketStepTest.itKeepsATagNamedRpAsAWriteNowDoes`, which fails on the earlier text.

**What is left.** By reading, a series with tags named both `rp` and `exported_rp` still stops the import in that way. A gateway would name the first `exported_exported_rp`.
