# `import` let an earlier line win

Found by an independent test of real clients.

**How it showed.** A series came twice with one time, once with an empty label and once without, or with and without the label that `--extra-label` adds. A quarter to
a half of such series kept the earlier value, and the exit code was 0.

**Cause.** An import sends over four lanes, chosen by the labels as written. The gateway drops empty labels and adds the request's, so one series could take two lanes.

**Fix** (ef935d92). The lane ignores empty labels, and every label that the gateway may add or displace: `db`, the extra labels, and their `exported_` forms.

**Test.** `ImportOrderTest` has five pairs of spellings, with a token that is confined to a db. Without the fix 751 of 2,500 series kept the earlier value.

**Cost.** Series that differ only in such labels share a lane.

**Not chosen.** Working out the stored labels, as the gateway does. The command cannot know a token's db.
