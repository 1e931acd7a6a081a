# Exports of a query's result

## The problem

In 0.8.0 one month's bills for 2M meters got 422 on default settings, and passed only with `--query-memory 2GiB`. A year's load curve needs 35,040 steps, and was refused over 11,000. The whole result was built in the gateway's memory, and sorted, before its first row was written.
Analysts also met labels in one JSON column, which took pandas 876 MiB for 1.44M rows against 299, and times in Unix milliseconds.

## Streaming

| Option | Verdict |
| --- | --- |
| Try it in memory, and stream if that fails | The large case would be read twice, and the order of rows would depend on the size |
| Spool all outputs to the disk, and then write | Errors would all come before the first byte, and a dead node would cost only a new start. But the temporary space is 2 GiB, which is again a limit |
| The command asks region by region, or site by site | Each client of the HTTP route would have to do the same, and follow splits |
| **Finish each chunk of series as it arrives** | Built, as `QueryExport` |

The first three were argued, and not built. The planner already knew which fragment's series pass through to the answer unchanged, for large instant queries. It now says so for each slice of time, and for each part of a [divided selector](lookbacks.md).
A join streams for the series that it can do in their regions. The rest is kept, and finished last.

The price is that of any export: an error after the first rows breaks the connection, and so can a storage node that dies in the middle of a region.

Months differ in length, so a year is about a dozen slices, each with its own fragments. A series' rows then come in a dozen places. That is no matter in a table. JSON promises one line for each series, so there several slices are still computed in memory, and the error names CSV and Parquet.

## Label columns

A header comes first, so the names must be known before any series. They are looked up as `/api/v1/labels` would, which costs one more read and may give a column that stays empty. A series with a label that was first written in between breaks the export, since leaving the label out would be a wrong answer.
Having the user list the labels was the other choice. It needs no look-up, but a label that was left out would merge rows unseen.

DuckDB takes `Site` and `site` for one column, and a label may be called `value`. Such a name gets a prefix.

## Plain dates

`--end 2026-07-31` could mean that day's start or its end. It means the start everywhere, because a query's last step must be a month's first moment, and one word should not have two meanings. Without a zone a plain date is still refused.
