# What a removal takes

## The problem

0.4.0 ordered and purged deletes with care, and was loose about which points they named. `RemovalScopeTest` has the cases:
24 of its 25 fail on 0.4.0, and the other guards against a refusal that the fix could have added. They had four roots.

| Root | Showed as | Now |
| --- | --- | --- |
| A parameter that nobody read | `stop=`, `dry_run=true` and `db=other` were ignored, so everything went | Each call lists its parameters, and any other gets 400 |
| A predicate was translated word for word into PromQL | `custmer!="a"` took the whole bucket | A comparison that an empty value would pass also requires the label |
| Writes and deletes each read names in their own way | `rp` was a label to one and nothing to the other | Both go through `Database` |
| A preview was worked out apart from the change | Removing a 10y rule "dropped nothing", and a 7d rule then took 95% | Drops come from pairs of rules, and points are counted by reading them |

Looking for more of each kind found these: an empty `end=`; `extra_label=customer=`; `clean_tombstones?dry_run=true`; a form
sent to `/admin/retention`, whose unread `match` made a rule the default; and the predicate `db="grid"` in the bucket `grid`,
which matched the bucket's own label and so everything.

## Where a measurement ends

A metric is `measurement_field`, and the joint is not stored. Only the last option was built.

| Option | Against it |
| --- | --- |
| Store the measurement as a label | It renames every series, does nothing for stored ones, and other protocols would no longer reach the same series |
| Take only names with one underscore, and say nothing | `_measurement="net"` leaves `net_bytes_in` and answers 204, which fails an erasure |
| Refuse only if another stored name suggests a second measurement | `net_response_time` alone suggests nothing |
| **Refuse if any matching name has two readings, and list them** | Telegraf's names mostly have two, so its users must give both halves or use a selector |

The first idea was that `_measurement="net_response"` is sure of `net_response_time`. It is not: that may be the field
`response_time` of `net`. The rule has to be symmetric.

The look at the names and the delete are two steps. So the delete's own selector admits only names with one reading, and a
series that begins between the steps cannot be taken by mistake. A listing of label values may go by a series' first and last
time, so a refusal is confirmed by finding one real point. Otherwise deleting the candidates would not lift it.

A bucket without a policy is treated alike. It is every policy to InfluxDB 1's `DELETE`, while to InfluxDB 2 `grid` and
`grid/raw` are two buckets. 0.4.0 kept those two apart, so once writes split the name, "every policy" would have begun to take
points that were safe before. `bucket=grid/raw` also still deletes `db="grid/raw"`, which is where 0.4.0 put them.

## Bounds

Making every `end` exact would break exports that page by whole milliseconds, and making only deletes exact would leave points
that an export with the same bounds shows. So over HTTP the written digits decide, for both. The command is always exact.

## Counting

A dry run is an export that the gateway counts instead of printing. A new kind of scan that counted on the storage nodes would save
the transfer, but 0.4.0's nodes drop a message of a kind they lack, and it would be a second definition of what is there. It
was not built. For 20M points in 100,000 series, on two storage nodes sharing four cores of a busy machine:

| | Seconds |
| --- | --: |
| Dry run, five runs, the first on cold code | 0.64, 0.39, 0.37, 0.42, 0.37 |
| The same as a JSON export to `/dev/null`, three runs | 1.01, 1.03, 0.94 |

At that rate a prompt's 30 s cover about 1.5 billion points. Past that the prompt shows how far the count got, which is enough to tell
a selector from its opposite. A failed count bars no removal, since a cluster that cannot be read may be the one that needs it.

The command does not send `dry_run=true`. A gateway of 0.4.0 ignores that and deletes, so in the middle of an upgrade the
prompt itself would have removed the points. It asks a path that 0.4.0 answers with 404.

## The retention preview

0.4.0 compared each rule with itself, or with the default once it was gone. But a series is governed by the longest rule that it
matches, so any rule can take over. There is now a drop for each pair of a rule before and a rule after, less the series of the rules that rank
ahead of either. `RetentionDropTest` makes 3,000 random changes, and checks that each series is in exactly the drop that the cutoffs of reads imply.

Expired points within their grace are hidden from reads, so no count has them. A delete takes them all the same.
