# Old releases: their data opens, and their nodes do not run

## The problem

0.6.0 could run beside 0.4.0 and 0.5.0, and be rolled back to them. For that it wrote interim forms, such as the claims of HA pairs, kept a second regular
expression engine to predict what the old one would refuse, asked each node's release before a purge, and added retention rules by itself for renamed buckets.
Fourteen of the 67 open bugs needed mixed releases or a cluster before its finalize. Each fix there had been one more exception, and CI built two old releases to show them.

## The decision

A release runs beside the one before it and no other. `Levels.oldest` is that release's level, and a new meaning starts at the next finalize, with no interim form.
Stored data is another matter: backups live for years, so every reader stays.

| For a cluster below the oldest level | Verdict |
| --- | --- |
| Upgrade through 0.6.0 first | Still works, and needs no stop. As the only way, it would make an old backup depend on an old binary |
| Convert the store in a command | The log's disks are on other machines, and hold old entries too. The readers would have to stay anyway |
| The first new node raises the level | One node started by mistake would fence a running cluster |
| **Raise the level while all is stopped, and convert nothing** | Chosen. A level only says what may be written, so the raise is one step of the [chain](format-level.md) |

These were argued, not built. The raise goes to the oldest level and not the newest. The cluster is then exactly a finalized 0.6.0, and has one path on from there, which CI tests.

## An old node that still runs

The operator says that all is stopped, and may be wrong.

- The command greets every registered node, and refuses if one answers. That is only a courtesy, since a paused or unreachable node is silent.
- The raise forgets every node, and an ordinary raise fences every node that is not counted. No new process talks to a fenced one, which ends when it next reads the store.
- A node that starts meanwhile meets the chain's own protocol: it stops the raise, or is refused. `FormatLevelTest` starts one between every two store calls.

Nodes of 0.3.0 and earlier leave no record, so they can be neither greeted nor fenced. `up` finds them by their directories' locks.

**A wrong guess.** The fencing of uncounted nodes looked like code for 0.5.0, and was deleted at first. But a gateway of 0.6.0 forgets a node of its own release without fencing
it, and that node is the old release of the next finalize. So it stays, for every release. The price is that a node which starts in the very moment of a finalize, or was
forgotten and came back without a restart, ends and must be started again.

## When the finalize is answered

Nodes used to learn the level only by asking the store every 5 s. That was harmless while a level only chose between encodings. Level 4 also changes meanings, and an
independent test found that for seconds after `finalized`, a gateway still ignored `X-Scope-OrgID`, so one tenant's delete took another's points.

Waiting out the poll would have been a guess, since the store can fail one gateway for longer. So the finalize now also stores the level as a setting, and is answered when that
change is in force. The settings' lease already ensures that no node then serves on older ones. The price is that a finalize needs a controller, and takes 5 s while a
gateway or storage node is down. The poll stays for a finalize that dies between the two steps.

## What no code can repair

| Left behind | Why it stays |
| --- | --- |
| A pair's scrapes that count twice, from the upgrade to 0.6.0 | No sender was stored with them |
| One replica's value in place of the other's | The other is gone |
| Leftovers after retention was lengthened | They look like backfills |
| Points that a delete of 0.4.0 missed | Once merged, they look like later writes |
| Rules and erasures whose expressions changed meaning | Only their author knows what was meant |
| A bucket with a slash, under two names | Moving points would overwrite corrections, and added rules outlived the defaults that they copied |

None of this counts as fixed. The chain's first step tells at which level a cluster began, so the commands list just the checks that can apply: at the raise or the restore, and
from `skerry upgrade` up to the finalize. A standing problem in `status` would have needed a way to dismiss it. The store does not know when a level was raised, so the list names no times.
A backup records only its own level, so a cluster restored from one of level 3 is not told.

## The guards

The saved directories had seven lines of data. `save-cluster` now runs real releases through corrections, deletes, purges, splits, pairs and lapses, and records their answers.
The upgrade test used a patched copy of the same build, which could never show what the last release fails to read. It now builds 0.6.0 from the history, in 32 s, and takes 118 s.

## Level 3 goes in 0.8.0

0.8.0 runs at levels 4 and 5, so the branches for running at level 3 are deleted, and every reader stays. Seven bugs of 0.7.0 needed a cluster that had not finalized its upgrade from 0.6.0.
They are [gone with that level](bugs/before_the_finalize_from_0.6.0.md), and not fixed.

Tests that made old data by running at level 3 lost that means. `LapsesTest` now numbers its lapses itself. The simulator no longer draws numbered lapses, nor a split without a spread.
Frames without numbers went too, since only gateways of 0.6.0 sent them. The storage node's own tests had sent nothing else, and now send what real gateways do.
A few fields that only 0.6.0 needed stay in messages, because 0.7.0 reads them. Backups keep their branch for level 3, since `backup` can copy the store of a stopped cluster at that level.
The saved clusters cover their reading: `0.7.0-unfinalized` is at level 3, and `0.7.0-upgraded` passed through it.

**A wrong guess.** `save-cluster` first waited for a `.table` object that never came. A small table lives in the manifest, so the saved day now writes a thousand long labels.
