# A spelling belongs to a series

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

## OTLP

0.7.0 gave OTLP no spellings, because renaming by name would have split `http.server.duration` from `http_server_duration` across services. By series that objection is gone.
A series' spelling is a hash of its metric's name and its attributes' keys and types. The unit and the level of an attribute are left out, since [corrections that changed those](bugs/known_measurement_and_field_clash.md) were meant for the same series.

Every OTLP series can clash, and they come and go with processes. So they are only remembered while in use, and for good once they clash. They never fall back to the name.
A line and an OTLP point of one series do not clash: every protocol reaches a series by its name.

## Tools

An import of `grid_power_max::grid` leaves an entry that says so, and that sender then goes on under the same name, even if it resumes first.
`skerry unflushed --export` cannot know what the running region has decided meanwhile. So its lines state their spelling, and the region decides.

## Costs

- Each series with a spelling costs a look-up in each buffer, where it was one for each schema. In a loop of its own that took 0.1 µs a series among 13,000, and 0.5 µs among a million, on 32 cores at a load of 75. The whole cluster was not measured.
- A manifest, and so the heap, takes up to 1.4 MB for a region, where it was 0.2 MB. That is not charged to `--write-buffer`. One `--small` node took over all of 160 regions, over which 400 hosts had each sent 85,000 names.
- An OTLP sender that changes a spelling, and keeps every label, is now renamed as a line's sender is. It cannot be told from a second sender. `status` reports it.
- A new spelling of a known series does not count toward a limit on new series, and OTLP has any number of them. The leader would have to refuse a series whose spelling it has merely forgotten, which is worse.
- An InfluxDB delete by measurement and field is refused only where a series is renamed. So it now takes the other spelling under other tags too, as it did in 0.6.0.
- Within one request, two OTLP spellings are no longer reported in `partialSuccess`, since the region keeps both.
- A purge leaves the entry of an erased series, which is a 64-bit hash of its name and all its labels.
