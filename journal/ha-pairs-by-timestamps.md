Superseded in its corrections and its default interval by [the fixed rank](rank-of-copies.md).

# HA pairs: one rule that goes by timestamps

0.6.0 [stored both replicas and chose when reading](ha-pairs-at-read-time.md), which was right. But the choice then gained a guess for each bug:

- It judged from values whether a series was a counter, and so hid a gauge's dip at a change of replica.
- It looked for neighbours at three reaches, up to 550 days, and still counted polls twice that were two days apart.
- A delete guessed which hidden sample was a deleted one's twin, and wrote a void over it. That took samples outside its range, a restore did not
  do the same, and the voids outlived purges.
- A hidden sample could not be read by any means, and a delete of `{replica!="a"}` took `a` too.

Eight scripts showed wrong answers. Rollups and cached results also need a rule with a short, fixed reach. c29d701d, 10c77b98 and 4cff334c replace all of that.

Since then, deletes [take twins again](bugs/pair_twin_uncovered.md), and the rule knows [late scrapes](bugs/pair_late_scrape_doubles.md).

## The rule

The first replica shows whole. Another's sample shows if the first has a gap there of over one and a half intervals, and no sample within
half an interval. The interval is the median step between the nearest samples, in whichever replica is quicker, and at most an hour.

That hour is also the reach: nothing further from a time bears on what shows there, in any kind of read. A write, a delete or an expiry
so changes the joined series only within the reach of its own times. `PairReadsTest.nothingBeyondTheReachBearsOnWhatShows` deletes all that is further
away, and wants the same points. Two details make the bound exact:

- A sample is held against each earlier copy apart. 0.6.0 held it against what showed so far, so each further replica added another reach.
- A stale marker's neighbours and its delay get half the reach each.

`rate` and its kin still pass over samples that skew would turn into a reset (`Skew`), within the same reach.

## The candidates

0a721643 has the script. Each trace is 200 pairs of 200 scrapes, with a random phase between the replicas. A cell is the scrapes that show twice, and then those
that do not show, in 10,000. The rules see no values, so skew is only another phase to them.

| Rule | The second's sample shows if |
| --- | --- |
| fixed 30 s | the first has none within a set time |
| after own last | the first has sent nothing since the second's previous sample |
| nearest | it is not the second's nearest to any of the first's |
| nearest or alone | the same, and it is not the only one between two of the first's |
| the other seven | it is in a gap, as above. They differ in how they tell the interval. "Own, else first's" is 0.6.0's way |

| Trace | fixed 30 s | after own last | nearest | nearest or alone | shorter own step | first's median | own median | own, else first's | shorter median | second shortest of both | median of both |
| --- | --: | --: | --: | --: | --: | --: | --: | --: | --: | --: | --: |
| 15 s, steady | 0 / 0 | 24 / 0 | 0 / 0 | 0 / 0 | 0 / 0 | 0 / 0 | 0 / 0 | 0 / 0 | 0 / 0 | 0 / 0 | 0 / 0 |
| 15 s, jitter 10% | 0 / 0 | 329 / 0 | 26 / 0 | 0 / 0 | 0 / 0 | 1 / 0 | 0 / 0 | 0 / 0 | 1 / 0 | 0 / 0 | 0 / 0 |
| 15 s, jitter 33% | 0 / 0 | 904 / 0 | 388 / 0 | 3 / 0 | 144 / 0 | 6 / 0 | 20 / 0 | 20 / 0 | 23 / 0 | 180 / 0 | 4 / 0 |
| 15 s, 2% stall | 0 / 0 | 197 / 0 | 131 / 0 | 55 / 0 | 212 / 0 | 65 / 0 | 68 / 0 | 68 / 0 | 68 / 0 | 83 / 0 | 64 / 0 |
| 15 s, 2% missed | 0 / 206 | 113 / 93 | 0 / 2 | 0 / 4 | 0 / 0 | 0 / 0 | 0 / 0 | 0 / 0 | 0 / 0 | 0 / 0 | 0 / 0 |
| 15 s, 20% missed | 0 / 1646 | 505 / 767 | 0 / 306 | 0 / 464 | 0 / 55 | 0 / 248 | 0 / 36 | 0 / 36 | 0 / 6 | 0 / 0 | 0 / 81 |
| 15 s, 5% and 70% missed | 0 / 155 | 29 / 129 | 0 / 129 | 0 / 138 | 0 / 76 | 0 / 3 | 0 / 94 | 0 / 94 | 0 / 1 | 0 / 0 | 0 / 49 |
| 15 s, 5% missed, a third deleted | 0 / 472 | 285 / 266 | 0 / 24 | 0 / 42 | 0 / 4 | 0 / 42 | 0 / 2 | 0 / 2 | 0 / 0 | 0 / 0 | 0 / 11 |
| 15 s, failovers | 0 / 285 | 73 / 68 | 0 / 17 | 0 / 18 | 0 / 0 | 0 / 1 | 0 / 0 | 0 / 0 | 0 / 0 | 0 / 0 | 0 / 0 |
| 1 s, failovers | 0 / 1692 | 73 / 68 | 0 / 17 | 0 / 18 | 0 / 0 | 0 / 1 | 0 / 0 | 0 / 0 | 0 / 0 | 0 / 0 | 0 / 0 |
| 15 min, failovers, jitter 5% | 5754 / 0 | 145 / 67 | 0 / 3 | 0 / 5 | 0 / 0 | 0 / 4 | 0 / 0 | 0 / 0 | 0 / 0 | 0 / 0 | 0 / 0 |
| 30 min, 5% missed | 8514 / 0 | 219 / 219 | 0 / 23 | 0 / 40 | 0 / 1 | 0 / 40 | 0 / 1 | 0 / 1 | 0 / 0 | 0 / 2 | 0 / 1 |
| 1 h, 5% missed | 8746 / 0 | 219 / 219 | 0 / 0 | 0 / 19 | 0 / 0 | 0 / 0 | 0 / 0 | 0 / 0 | 0 / 0 | 0 / 0 | 0 / 0 |
| 1 h, jitter 2% | 9704 / 0 | 106 / 0 | 77 / 0 | 1 / 0 | 0 / 0 | 0 / 0 | 0 / 0 | 0 / 0 | 0 / 0 | 0 / 0 | 0 / 0 |
| 1 d, on the clock, 5% missed | 8615 / 0 | 363 / 221 | 0 / 0 | 0 / 24 | 0 / 0 | 0 / 0 | 0 / 0 | 0 / 0 | 0 / 0 | 0 / 0 | 0 / 0 |
| 1 d, any phase | 10000 / 0 | 47 / 0 | 9205 / 0 | 92 / 0 | 9205 / 0 | 9205 / 0 | 9205 / 0 | 9205 / 0 | 9205 / 0 | 9205 / 0 | 9205 / 0 |

**The shorter median was chosen.** It hides next to nothing, and a hidden sample is the worse error, since nobody sees it. It pays with 23 doubles in 10,000 under heavy jitter.

- A fixed gap is the simplest, and was the first plan. No one value serves scrapes and polls alike: it doubles every slow poll, and hides 17% of the scrapes of a fast pair that fails over.
- The three that need no interval were the most tempting. "Nearest or alone" even gets daily polls right, but its neighbours can be any distance away, and it loses samples at failovers and beside deletes.
- One replica's median alone fails when that replica is the sparse one. With only the first's, a read could skip the second copy wherever there is no gap, but it hides 40 times as many under heavy loss.
- The second shortest step hides even fewer, and doubles eight times as many under jitter.

## Rare polls are declared

Polls that are over an hour apart, with replicas over half an hour apart, double under every rule with a reach of an hour: see the last row. Searching further is what `SlowPairs` did,
and a single lone sample then opened three years of files. So `replica-label --interval` now replaces the hour. Polls on the clock need no setting, however rare. With it, the very first poll shows once too, which no search could tell.

It is one setting for the cluster, and not one for each selector, since a longer reach changes little for fast pairs: their nearest samples still give the interval, and a read stops looking once it has four.

## A matcher on the label selects copies

The mark in a stored key has no name, and the setting can change. So the gateway decides which conditions are on the replica, and the condition carries that (`Condition.onReplica`).
A tombstone, an audit line and a restore then mean the same for good. Looking the setting up in storage nodes was set aside: it would have changed the meaning of 0.6.0's stored deletes, and
brought back points that `{replica!="a"}` had taken.

An import now treats the label as every other write does. Otherwise an export of copies would come back as ordinary series, and sums would double.

### In a half upgraded cluster

| Request | Before the finalize |
| --- | --- |
| A delete by the replica label, at a new gateway | 400. A 0.6.0 node would take it for an ordinary condition, and delete both copies in its regions |
| The same at an old gateway | An ordinary condition in every region, as in 0.6.0 |
| A delete of a range | All regions take the range. Those that 0.6.0 leads also void the twin just outside it, as that release documents, and the others keep it |
| A read by the label | Sees no replica, in any region |

So no region takes more than 0.6.0 would. With one storage node and one gateway of each release and 40 pairs, a range's twin stayed in 22 series and went in 18. Both gateways gave the same
answers, also after a rollback, a purge by 0.6.0, a second upgrade and the finalize. The join itself differs a little between the releases meanwhile, and stores nothing.

## What cannot be done

- **The newest scrape.** a sends at 0, 15, … 135 s and b at 9, 24, … 144 s. Either b is 9 s late and 144 is a twin, or b is 6 s early and has outlived a. The samples are the same.
  Asking for more than half an interval would only move the doubt, and put fills nearer to the first's next sample, where less skew makes a counter fall. The bound is one sample, until the first's next.
- **A skewed counter in a plain read** looks like a gauge that falls. With skew under half an interval no read shows a fall, since the fill is at least that far from its neighbours.
  0.6.0 managed two intervals, by the guess that hid gauges' samples. That margin is given up.
- **Copies too sparse to tell the interval.** With equal timestamps, a at 0, 60, 225 s and b at 0, 15, 60, 225 s, the 15 is hidden. Excusing a sample of a's that has an exact twin would mend that, but
  would show a scrape twice when b stalls onto a's next timestamp, which an existing test has.
- **An increase across a real reset** at a change of replica is low by what was passed over. The first guess at the bound was the skew and one interval. The test found 46 s for a skew of 28 s and scrapes of 15 s, so it is two.

## What an independent test found

- **A void showed as a NaN** once a delete by replica had taken every mark of its series, since voids counted only beside marks. Now they count everywhere, which reserves that one NaN.
  `PairReadsTest.aVoidNeverShowsThoughNoReplicaIsLeft` failed without it.
- **A delete by replica can uncover the unmarked point that the replica had overwritten,** if that is in an earlier file. The same holds the other way round. To prevent it, the delete would have to search older files and write voids,
  which is the mechanism that was just removed. It is [open](bugs/replica_delete_uncovers_overwritten.md).
- **A series from before the label was set** has the label in its key, and so may be in another region than the replica's later copy. A matcher gives both under the same labels. No region can join them, so [the gateway does, or refuses](ha-pairs-changes-of-label.md).
- **After the label is ended or renamed,** conditions on it are ordinary again, so `{replica!="a"}` takes both copies, as an export and a dry run show. [Such a delete is now refused](ha-pairs-changes-of-label.md).

## What stays, and why

**Voids for corrections.** Dropping `Overwritten` and always ranking unmarked points first would save about 350 lines. But a pair's correction of older, unmarked data would [never show again](bugs/pair_correction_never_shows.md), and
stored ones would be undone. Voiding only the unmarked loser would keep corrected samples readable. It was set aside on paper: a merge can end a file between a series' keys, and the later part would pass for the later write.

**The voids that 0.6.0's deletes wrote** still hide their samples. No purge looks for them any more, so the bytes beneath one stay until a merge joins the two, and its labels until a delete or retention covers its time.
A purge before the upgrade removes them all.

**The reader of claims.** Nothing writes claims any more, and the plan was to rewrite the stored ones as marks. That cannot give the same points. A sender behind gateways of both 0.5.0 and 0.6.0 left claimed and unclaimed samples in turn, and
0.6.0 shows them all. The same 40 samples, written as marked and unmarked ones, read as 21. Besides, reads would have had to fail until their region was rewritten, and unflushed entries, followers of an old leader and `restore --match`
would each have needed the reader anyway. So it stays, behind `Copies.bySender`. To a matcher a claimed sample is an unmarked one, in reads and deletes alike, since that is how it is stored.

A short query of a claimed pair at 500 Hz, half an hour from a correction, used to fail for memory, and now answers. It sifts an hour on each side for unclaimed points, which took 11 s as a node's first query on a busy machine, and 6 s without the correction.

## Cost of a query

The storage node's CPU in milliseconds, for one instant query of 2,000 counters with 480 scrapes of 15 s in four regions. Each figure is the mean of 40 queries after 40 to warm up. The range is of three runs, with all three
builds running side by side on a machine with a load of about 100. The answers were equal.

| Query | From | One sender | A pair, 0.6.0 | The new rule alone, one run | With 4cff334c |
| --- | --- | --: | --: | --: | --: |
| `sum(x)` | buffer | 5 to 7 | 128 to 132 | 114 | 22 to 24 |
| | files | 4 to 5 | 27 to 38 | 21 | 21 to 30 |
| `sum(rate(x[5m]))` | buffer | 7 to 8 | 222 to 269 | 198 | 18 to 19 |
| | files | 5 to 6 | 77 to 88 | 37 | 19 to 23 |
| `sum(count_over_time(x[1h]))` | buffer | 26 to 27 | 213 to 245 | 175 | 93 to 95 |
| | files | 7 to 8 | 97 to 108 | 69 | 50 to 58 |

4cff334c has three changes. A buffer no longer walks a copy whole to cut it into stretches, which alone took the three buffer rows to 26, 90 and 116. A reader of counters first joins with four neighbours, and takes the 132 that
`Skew` needs only at a change of replica, which is most of the further gain in the `rate` rows. And the median checks the reach only at its ends. The last two were not measured apart.
