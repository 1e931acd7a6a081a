# A half-written tokens file freed a confined token

Found by an independent test of tenants and tokens in 0.7.0.

**How it showed.** A reload met a file that ended just before a line's `db=`. It gave 200, and the tenant's token then read and deleted another db.

**Cause.** A line without `db=` means every db, and nothing showed that the line was whole.

**Fix.** 41c18bc6 refuses a file whose last token's line has no line break, at a start as at a reload.

**Test.** `TokensTest.noFileThatIsCutShortGrantsWhatTheWholeDoesNot` cuts a file at every length.

**Not taken.** These were argued, not built.

- Refusing only a last line that has no `db=` misses a cut within the name, where `acme-steel` becomes `acme`.
- Refusing only what widens a running token misses a start, a new token, and a cut within the token, whose first 16 characters become a token for every db.
- Refusing only where some token is confined misses the first confined line.

**Cost.** A file that was saved without a final line break stops a node from starting, with a message that says so. That is not rare: five of our own tests wrote such files, and got the line break. The changelog has the step.
