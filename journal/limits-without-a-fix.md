# Limits that have no fix

## The problem

0.8.0 listed 30 scripts that show a loss or a wrong answer, and its notes called 22 bugs "No fix". Each such note gave a proof by two histories: both look the same to the cluster, and they need different answers.
The proofs were sound, but assumed that every request must be accepted. Once an ambiguous request may be refused, six of them fell. Seven more went with format level 4.

Thirteen scripts were left. As open bugs they did harm: each round tried them again, and [the attempts on pairs](bugs/README.md) made other histories worse. So each argument was checked once more, with a refusal allowed, and the rest became [stated limits](../docs/promises.md#limits).

## The arguments

| Script | The other history that looks the same | Could a refusal end it? |
| --- | --- | --- |
| `pair_newest_scrape_counted_twice` | b scrapes 6 s *before* a, began one scrape later, and a has just missed one. Then 11 is right | Only by refusing every read of a pair's last interval |
| `pair_late_scrape_after_miss_doubles` | a's late sample is an early one of the next scrape | No. The writes are ordinary, and the read cannot know |
| `pair_delete_hides_sample_outside` | With no three scrapes in a row left, the pair might poll at a longer interval | It would refuse a plain delete for what a later one might do |
| `skewed_short_lives_count_twice` | The clocks agree, and the target restarted twice as often | No |
| `old_export_gains_unlabelled_point` | On a finalized cluster, a sample was corrected to the same value. Its export has the same lines, which the script checks, and that correction must outlive the replica's delete. Only their order differs, and requests cut between lines | It would refuse that export too. 0.8.0 writes the file, so nothing can be added to it |
| `late_write_undoes_correction`, `client_retry_undoes_correction` | The sender means to go back to the old value. The bytes and the moment are the same | Refusing another value for a stored point would, but then no correction could be written |
| `short_rollback_with_new_gateways` | The write was never made. Every disk and every witness is bit for bit the same | That cluster must serve |
| `known_two_cloned_voters` | On one side, a site is cut off. On the other, two nodes were moved | The copies are refused, until the operator says something false |
| `idle_topic_starts_first` | The busy topics' nodes are merely down. An idle topic's old disks *are* its latest | Waiting for other topics would, against P8 |
| `manifest_lost_with_its_proof` | The leader died before that put | That store must restore. A further proof can be lost too |
| `lost_names_take_their_series` | None is needed: no disk has the labels | |
| `two_bad_sectors_take_whole_request` | The bytes between the two runs are damaged too | Unchecked bytes must not be served. A third checksum only moves the limit |
| `audit_digests_are_guessable` | A restore from the store alone must recognise the erased value, so it runs the very test that a guesser runs | A key that is held elsewhere would break P7 |
| `write_token_learns_of_series` | Any limit on new series answers known and new series differently | Only by refusing known series too |

Two senders of one series belong here too. Two OTLP workers with no id, whose counters rose by 10 each, gave an `increase` of 55,105. To the store that is one counter that often restarts. Refusing cumulative sums without an id would turn away several SDKs' defaults.

**One argument is weaker than it looks.** An idle topic's old disks equal its latest only because it logs nothing. If it logged and noted an empty entry every 10 s, that case would become the short rollback. [It does now](log-rejoin.md#an-idle-topics-own-proof).

## An independent check

A check that wrote none of these tried to make each argument fall. None did, but four say more than they prove.

| Limit | Verdict |
| --- | --- |
| The newest scrape, a late one, skewed clocks | They stand. Both histories give the same samples, whatever interval is declared |
| A delete that hides a pair's sample | It stands only because a declared interval under an hour counts as an hour. Where every series is scraped each 15 s, that declaration would settle it. But one cluster has one interval, that of its slowest series, so quicker series keep the limit |
| Late writes and resends | They stand. The first copy need never have been stored, so not even a memory of every value would tell. A sender can now say which stands, with a [revision](revisions.md) |
| The short rollback, cloned voters, the lost manifest, lost names, two bad sectors | They stand, and each needs a fault that is not tolerated: three old disks, a false statement, a store that loses objects, or damage to all three disks |
| The idle topic | It is outside the fault model, with three old disks. It is not impossible to fix, as said above |
| The audit's digests | It stands for whoever reads the store. The API could keep the salt back, but then no auditor could check an erasure by name. A `read` token gets 403 there |
| A write token | It stands. Dropping the new series silently would hide the answer, and lose acknowledged points |
| Two senders of one series | It stands. A refusal would have to remember senders, and a name depends only on the request |
| OTLP's types | It stands only for labels that users can type: a mark of the type would end it, and split a series when a library changes one. An attribute on a resource and on a point is the same case, and is now listed |

Every script but two had kept its trigger, by a comparison with 0.8.0's. Five were mended:

| Script | Its flaw |
| --- | --- |
| `write_token_learns_of_series` | It had lost its trigger: no series that it probed existed. It now finds two in its own db |
| `client_retry_undoes_correction` | It had lost the case of a first copy that was never stored. It still plays the stock client's part itself |
| `skewed_short_lives_count_twice` | It took any increase that was not too high for right. Each replica's must now equal that of the same samples from one server |
| `manifest_lost_with_its_proof` | Any failure of the restore passed. It must now name the manifest |
| `otlp_attribute_types_share_series` | It lacked the attribute that changes its place |

The manual had promised the value that arrived last, which a gateway that sees a closed connection need not give.

## What was weighed for late writes

| Way | Ends the undone correction? | Why not |
| --- | --- | --- |
| Order by time of arrival | No | The late copy arrives last |
| Drop a request whose connection the client has closed | Sometimes | The close may come in a later segment, and a client's own retry has an open connection |
| Idempotency keys, or a producer's sequence | For senders that give them | Stock agents give none |
| "An old value never returns" | Mostly | It silently drops a deliberate return. Its form for pairs caused `late_replica_cannot_rewrite` |
| A revision on the correction | Yes, whatever the delay | It is the defence to offer. Plain writes keep the limit |

The manual used to advise sending a correction once the write that it corrects has been answered. That was false: in `late_write_undoes_correction` the *resend* had been answered.

## The scripts

Each script kept its trigger, and now checks what holds instead. Its control still demands the exact answer. On 0.8.0 all fifteen held, with and without the control, in one run each. They gave:

| Script | With the trigger |
| --- | --- |
| The three on single scrapes | 11 for 10, 41 for 40, and one sample hidden. Each copy was whole |
| `skewed_short_lives_count_twice` | 1.11 times the true gain. By replica, 0.85 and 0.86, since a scrape misses the end of each life |
| `known_two_cloned_voters` | The topic served nothing once the link was back, and the write was exported |
| `lost_names_take_their_series`; `two_bad_sectors_take_whole_request` | 0 of 5 and 0 of 8 entries were left. All others were whole |

## The rules in 0.9.0

These add to [the manual](../docs/promises.md).

These follow faults that are not tolerated:

| Fault | What holds instead |
| --- | --- |
| All of a topic's log disks go back by under 10 s, all nodes restart, and the gateways lose their directories | The cluster is as it was then. The later writes can be [exported](../docs/runbook.md#export-a-log-directory) from the latest disks |
| An idle topic starts on disks that are under 10 s old | It serves. If the latest disks are put back it stops, and what it took can be exported |
| Two log nodes start from copies while the originals run, after a volume snapshot or a wrong `--original-is-stopped` | There are two quorums. What the originals took can be exported |
| The cluster is lost just after a flush, and the store loses both that manifest and its proof | A restore gives the flush before, whole |
| Every log disk loses both entries with a new series' labels, or both copies of a request's checksums | A [forced recovery](forced-recovery-asks.md#what-else-a-forced-recovery-can-lose) loses those rows, and no others. It serves no wrong value |

An [exact export](../docs/ha-pairs.md#reading-or-deleting-one-replica) from before the finalize of 0.9.0 gives a replica's sample twice if it replaced a point without the label. To an import the second is a correction, so it outlives a delete by replica. The series shows the same, and a delete of it, or by `replica=""`, takes that point.
