# The audit keeps a delete's regular expression in clear

Open.

- **Found by:** the manual admitted it, and an independent test showed it on real processes.
- **How it shows:** after `{customer=~"jane-doe-4711-.*"}` is purged, the audit has that text for good.
- **Cause:** `AuditLine` masks only literal values and lists of them.
- **Why it is not fixed:** a restore applies later erasures from their audit lines. It finds a masked value by hashing
  the values in the backup, which cannot find a pattern. With a digest of the whole pattern, a restore would bring the
  erased series back or have to refuse, and either is worse. No code was tried.
- **What may work:** keep the pattern's structure, and store each run of literal text as a digest and a length, for which a
  restore hashes the substrings of the backup's values. That needs a new version of the audit's format, and short runs are easy to guess.
