# A spelling belongs to a series

The rule stands. Its bounded memory was replaced before its release by [records in files](spellings-in-files.md).

**Problem.** [0.7.0 kept two spellings of one name apart](names-that-clash.md) by remembering, in each region, the first spelling of each *name*. Independent tests found ten bugs in that.
One line from another db took a fifth of a tenant's series out of its sums. Regions disagreed. After 16,384 names nothing was kept apart. And a renamed schema grew a hundredfold after its 204, which killed storage nodes.

Two things should hold:

1. A series that clashes with no other has its own name, whatever other senders, dbs or regions did.
2. Two that clash never overwrite each other, however many names came before.

## Options

| Option | What it removes | Verdict |
| --- | --- | --- |
| Let them share a series, as 0.6.0 did | Everything | Breaks 2 |
| A fixed rule: every measurement with an underscore is added to its names | The memory | Breaks 1 for half of what Telegraf sends, and parts those series from their history and from other protocols |
| Keep the memory by name, rename whenever it is full, and let a selector of the plain name reach renamed series | Nothing. Matchers, file indexes, volumes, summaries and the cache would each learn of the suffix | See below |
| Store every line's spelling, and let a read show the plain name where it meets only one | The memory | A series' name would depend on the range that is read. Remote write must replace a line's point, and a file does not know the order of its writes, so it needs the voids of HA pairs for all data |
| Register spellings for the whole cluster, and refuse a second | Renaming | Refuses series that never clash, and puts the controller or the store on the write path |
| Files record each series' spelling, and a flush or read looks a new series up in the older files | The memory, and its bound | The only one that is exact at any size. Not built: it needs a new file and volume format, and a flush would wait for old files, so one that is damaged or slow would stop writes |
| **Remember the first spelling of each series, and rename only where the same labels have another** | Rebuilt schemas, and the regions' disagreement | Chosen |

The third option meets both conditions by their letter, in bounded memory. But another db would still decide what `__name__` a tenant sees. A correction by import or remote write would go to the plain
series while the lines go to the renamed one, and the selector would then add both up. `rate(grid_power_max[5m])` would fail wherever two spellings really clash, since both lose their name. A delete of the plain name would take the other sender's
points, and tombstones of 0.7.0 must not. And one sender with ids in its names would get every later name of every tenant renamed. All of that is plain use. The chosen option is wrong only past its bound.

## How it works

A buffer asks `Spellings` when a key first has a row of a schema, and gets a bit for each field. Schemas that differ only in those bits share their bytes, and a name gets its suffix as it is read, so nothing grows.

Copies of a region must decide alike, also while some run 0.7.0. So the schema's last byte says which rule applies, and gateways change it at the finalize. Names that a region learned at level 4 stay by name for good.
It does not know their series, so any other rule could overwrite points or split a series that 0.7.0 renamed.

## The bound

The memory is in the manifest, at 12 bytes an entry, and cannot hold every series that a region ever had. Once it has forgotten one, a row may be a harmless new series or a clash with the forgotten one, and no rule is right for both.
So it gives up precision in steps, and at no step renames without having seen another spelling:

| A region has seen | Further series | What can go wrong |
| --- | --- | --- |
| Under 32,768 series of lines with two underscores in their names | Are remembered each | Nothing |
| More | Are remembered by db and name | 1 fails within a db that uses both spellings, as it did in 0.7.0 across dbs |
| 16,384 such names as well | Are remembered by db and name while in use, and for good once they clash | 2 fails if 16,384 further names come between the two spellings |

A region of the national day has 13,000 series. Forgetting old series, in place of the second step, was the first plan. It would have overwritten points in large regions, where 0.7.0 kept them.

What is in use shows once in each buffer, and copies end their buffers at different entries. So at the last step a follower can decide otherwise than its leader. It sees that in the next manifest, and replays from there.

## OTLP: built and taken out

39ae50c4 gave each OTLP series a spelling too: a hash of its metric's name, and of its attributes' keys and types. A second one was stored as `NAME::otlp_HASH`. It was taken out before its release.

A region cannot tell two senders from one that has changed, so each difference is either an overwrite or a renaming. They were weighed by how OTLP's senders work. No survey of real traffic was made.

| | Two spellings side by side | One after the other |
| --- | --- | --- |
| Who does it | A process with `jobs` and `jobs.total` in one scope. Two processes with all labels alike overwrite each other in any spelling | A sender whose library or collector changes a type or a dot, that drops `_total`, or that becomes an HA pair. In Prometheus the series goes on |
| Under one name | Points are replaced or interleave. But a process exports both in one request, where the gateway tells it | Right |
| With renaming | Both are kept, while a region has under 16,384 to 32,768 OTLP series. Beyond that [the first could lose its name](bugs/live_spelling_loses_its_name.md) | [Its alerts fall silent for good](bugs/otlp_sender_upgrade_renames_series.md), under plain 200s. One attribute of a resource renames all its metrics |

So renaming hurt senders that did nothing wrong, to help faulty ones that can be told. The price is that [names](bugs/otlp_metric_names_merge.md) and [attributes](bugs/known_otlp_resources_share_series.md) still overwrite each other across requests.

| Narrower design | Verdict |
| --- | --- |
| Only the words of the metric's name are a spelling | Built. It kept `jobs` and `jobs.total` apart, and let a sender change types and dots. But a sender that renamed `jobs_total` to `jobs`, as OpenTelemetry's conventions ask, would still leave its series |
| Rename only where the two overlap in time | A buffer asks once for each key and schema, and copies end their buffers at different entries, so they would not agree |
| The newer spelling has the name until the older returns | Overwrites the first point of every real clash |

## Tools

An import of `grid_power_max::grid` leaves an entry that says so, and that sender then goes on under the same name, even if it resumes first.
`skerry unflushed --export` cannot know what the running region has decided meanwhile. So its lines state their spelling, and the region decides.

## Costs

- Each series with a spelling costs a look-up in each buffer, where it was one for each schema. In a loop of its own that took 0.1 µs a series among 13,000, and 0.5 µs among a million, on 32 cores at a load of 75. The whole cluster was not measured.
- A manifest, and so the heap, takes up to 1.4 MB for a region, where it was 0.2 MB. That is not charged to `--write-buffer`. One `--small` node took over all of 160 regions, over which 400 hosts had each sent 85,000 names.
- A new spelling of a known series [does not count](bugs/line_spellings_pass_series_limit.md) toward a limit on new series.
- An InfluxDB delete by measurement and field must [ask the regions](bugs/influx_delete_takes_other_spelling.md) how its series were spelled.
- A purge [leaves the entry](bugs/purge_keeps_spelling_hash.md) of an erased series, which is a 64-bit hash of its name and all its labels.
