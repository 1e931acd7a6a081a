# `max_revision` swapped two spellings until a flush

**Found by** an independent record of reads under load. The cache kept the wrong values afterwards.

**Cause.** A read names only the buffered streams that its matchers select, and `max_revision` is a matcher. So it missed a first spelling that only a revision had.

**Fix.** That matcher is left out, as those on the metric and the replica are. Such a read names a few more streams.

**Tests.** `RenamedFieldsTest.aSpellingThatOnlyARevisionHasKeepsItsNameInAReadBelowThatRevision` and `LastingAnswersTest`.
