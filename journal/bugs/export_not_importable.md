# `import` refused its own export of early 1970, long names or many labels

Found by an independent test of the clients and connectors.

**How it showed.** Three series that had got 204 were left out whole by the import of their export.

**Cause.** An import refuses timestamps that look like seconds, and milliseconds from 12 January to 27 February 1970 do. It also held a whole
metric name, and all labels, to the limits that a write applies to each part and to a series' own labels.

**Fix** (2ff96a52). An exact export adds `"milliseconds":true` to a line with such a time, and the import then believes it. Having the command
always say `precision=ms` would have put files of seconds into 1970 in silence again. An import takes names of 2,049 bytes and 288 labels, counting its
parameters', which is the most that can be stored. It also takes label names over 1,024 bytes, which `exported_` can make. `restore --match` uses the same endpoint.

**Test.** `ArgumentsTest.anImportTakesWhateverAnExportWrote`, which fails without the fix.

**Cost.** A command or gateway of 0.5.0 refuses a line with the new member, even with `--precision ms`. An export by 0.5.0 of such times still needs that option.
