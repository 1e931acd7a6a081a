# Open: the audit's digests can be guessed

Found by an independent test of erasure in 0.7.0.

**How it showed.** An erased six-digit customer number was found again from its audit line in two seconds.

**Cause.** The digest is one SHA-256, with its salt beside it. That is the finder's reading.

**Test.** The script `audit_digests_are_guessable`, which is expected to fail.

**Not yet tried.** A keyed digest needs a key outside the store, which every restore would then need. A slow hash would slow restores, which test every stored label against it.
