# One remote write of 1.5 MB left all large writes unanswered

Found by an independent test of the log and the write path.

**How it showed.** Four million series without samples referred to one label value of 16 KB. The thread for large requests worked on them for minutes.

**Cause.** Each key was copied and checked, and the only limit counted rows. A request's age was looked at only before it was parsed.

**Fix** (62254091). `Effort` counts the labels and names that a parser spells out, whether or not they make a row, and past 512 MiB the request gets 413.
It counts the same mistake elsewhere: refused series and points in remote write, OTLP and imports, an OTLP point's attributes for each bucket,
and a measurement for each field. Every MiB, or 4,096 JSON lines, resources, scopes or rejections, the parser also looks at the request's age. At 4 s it
could not be admitted any more, so it gets 503. That ends costly loops that no count knows of, such as the sorting of labels, and so bounds the wait of those
behind it. Decompression and the turning of OTLP's JSON into protobuf do not look; they are linear in a bounded body.

**Tests.** Three in `DecodedCostTest`, and `ParsersTest.parsingEndsOnceTheRequestIsTooOldToBeAdmitted`. All fail with the count switched off.

**Cost.** A new limit, and an addition for each line or series, not measured.
