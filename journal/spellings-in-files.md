# Files record spellings

**Problem.** [A region remembered each series' spelling](spellings-by-series.md) in its manifest. Past that memory's bound it renamed series that clashed with none, and then let two spellings overwrite each other.
A purge could not reach it, and a delete could not rely on it.

No bounded memory is enough. With more series than it has bits, two histories leave it alike: one with `grid_power,site=a max`, and one with `grid,site=a power_max`. The next line of the second kind must be renamed in one and not in the other.
So a region must refuse lines, or look at something that grows with its data.

## Options

| Option | Verdict |
| --- | --- |
| Refuse new series or names at the bound | A leader acknowledges before it has replayed, so it cannot. And one sender with ids in its names would stop every tenant's new names for good |
| A fixed rule past the bound: rename each measurement with an underscore | Never overwrites, but renames half of what Telegraf sends to such a region |
| An exact record in objects of its own | It needs the same look-ups, and its own merges, backups, splits and purges. A purge cannot tell which hashes to drop |
| Keep it in the table of series | A table starts again at each purge, and forgets idle series |
| Stop applying a region's log until files have answered | All reads of the region would wait for old files |
| **Files record each series' spelling, and a read or flush that needs a name looks it up** | Chosen. Merges, splits, backups and purges carry or drop the record with the series |

## How it works

A metric's directory in a file ends with runs of spellings, usually one, of two or three bytes. Merges and rollups carry them.

`Spellings` decides nothing any more, but for level 4. It knows which names are *in doubt*, since lines of one db have given them in two ways. Other names need no look-up.
It lists the region's names and each db's measurements, and either list can clear a name. What does not fit stays in doubt, so being full makes it ask more, and never makes it wrong.
It also notes [8 bits of each key of a later spelling](bugs/name_in_doubt_slows_listings.md), and other keys need no look-up.

A buffer stores rows as they were sent. `Naming` decides the streams in doubt, in log order, off the loop. It asks the buffers, then the recent files, and then those that volumes point to. A series that goes on is found in the newest file.
A read decides only the series that it selects, and keeps nothing. A flush decides all.

Deleted points do not count, so a delete frees a name at once. Counting them until their purge was the first plan. But a purge has no place in the log, so a replay could then name a row otherwise than its first reader saw it.
A delete flushes first, so only rows that are sent while it runs can come out either way. The flush settles those.

A file of level 4 records nothing, and its series have the spelling that level 4 kept for their name. So those names now go by series too.

## Wrong turns

- At first doubt was by region, and the first reader decided the whole buffer for all. [One line from another db stalled a tenant's rules](bugs/other_dbs_spelling_stalls_reads.md).
- Charging each stream in doubt for a renamed schema doubled a wide line's memory, and `RenamedFieldsTest` caught it. A flush now leaves out schemas that no stream uses, so a schema's first stream is free.
- A flush was to pass over any missing file. But `--purge` deletes replaced files at once, and a lost file may be put back.

## Costs

- Each read of fresh points of a name in doubt looks its series up. That can need old files, and fails if the store does not give them. So does their region's flush, which tries again.
  With two million series of one db in doubt in a region, a rule over one series took 0.6 s for 0.5 s, a sum of 50,000 took 1.3 to 4 s for 0.1 to 0.3 s, and a list of all labels 6 s for 0.05 s. That is one run on 32 cores at a load of over 200.
- A flush [waits for a damaged or missing file](bugs/missing_file_frees_its_names.md) that may hold such a series, until the operator puts it back or gives it up.
- `status` reports a renamed series at its first read or flush.
- If a series' last file expires while the first rows of a second spelling are unflushed, a read may show them renamed and the flush store them plain.
- A manifest takes 12 bytes for each name, as in 0.7.0, and as much for each measurement of each db. That is about 2 MB at most.
- Dbs are told apart by 8 bits of a hash, so that a purge leaves no name of one. One pair of dbs in 256 shares its doubts.

## The rules in 0.9.0

These add to [the manual](../docs/writing.md).

Of two spellings of one series, the later is stored with its measurement added, as `grid_power_max::grid`, so that neither overwrites the other. That lasts as long as either has points, and `skerry status` reports it for a day, so rename one of the two at its sender.

To query or delete both, use `{__name__=~"grid_power_max(::.+)?"}`. A delete by the plain name is [refused](../docs/removing.md#deletes). Retention keeps a renamed series for the longer of its two names' periods. A line that itself has a field such as `power_max::grid` is refused.

Files record each series' spelling. If one db gives a name in two ways, reads and flushes of its new points look into older files. They are then slower, and fail if the store does not give those. Past 32,768 measurements in a region, that holds for other names too.
An exact export carries spellings to its import. A series from any other source has none until lines write to it.
