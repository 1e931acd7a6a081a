# A correction is a sample of the replica that it corrects

Five bugs of 0.9.0 were answers of HA pairs that changed with what lay beside a sample: a void, a correction, a bucket or an operator. `Skew` finds where a gap's edges lie among the other replica's values. It took the points without the label for a third sender with a clock of its own, and a void for a NaN at which every search ended.

## What was built

| Design | Rule | Commit |
| --- | --- | --- |
| The smallest patch | `Skew` leaves voids out, as if those scrapes had been missed | "Try the smallest patch: have Skew leave voids out" |
| Own falls | Only a fall within one replica's own samples is a reset. A sample that would make any other fall at an edge of its gap is passed over, and nothing beyond those edges bears on that. It replaces the 365 lines of `Skew` with 50 | "Try taking only a fall within one replica's samples for a reset" |
| **Corrected samples** | A point without the label stands in for the sample of the first replica that has its time, whether that is a void or not. `Skew` then sees only replicas | Kept, as `Corrected` |

Each history is a counter near a million with scrapes of 15 s, and a gap of 1 to 19 scrapes in the first replica. It has no restart, or one or three nearby, and the clocks agree or differ by up to 60 or 300 s. In half of them the replicas' timestamps are equal. A correction adds 1.
A cell counts the increases that have the counter's old value, that are otherwise too high, and that are too low.

| Corrected | Restarts | Skew | Histories | 0.9.0 | Patch | Own falls | Corrected samples |
| --- | --- | --- | --: | --: | --: | --: | --: |
| Nothing | Yes | Yes | 16,000 | 1 / 6 / 0 | 1 / 6 / 0 | 2,970 / 2,566 / 163 | 1 / 6 / 0 |
| Near the gap, with 0.8.0's voids | No | Yes | 8,000 | 1,430 / 0 / 0 | 7 / 0 / 0 | 0 / 0 / 0 | 7 / 0 / 0 |
| | Yes | No | 8,000 | 0 / 0 / 654, and 56 failed | 248 / 107 / 0 | 0 / 0 / 7 | 0 / 0 / 0 |
| | Yes | Yes | 16,000 | 551 / 734 / 3,703 | 741 / 894 / 93 | 2,682 / 2,311 / 518 | 2 / 14 / 3 |
| Near the gap | No | Yes | 8,000 | 7 / 0 / 0 | 7 / 0 / 0 | 0 / 0 / 0 | 7 / 0 / 0 |
| | Yes | No | 8,000 | 70 / 27 / 0 | 70 / 27 / 0 | 0 / 0 / 0 | 0 / 0 / 0 |
| | Yes | Yes | 16,000 | 3 / 23 / 192 | 3 / 23 / 192 | 2,545 / 2,164 / 539 | 2 / 9 / 0 |
| Any sample that an export shows | No | Yes | 8,000 | 6 / 0 / 0 | 6 / 0 / 0 | 0 / 0 / 0 | 4 / 0 / 0 |
| | Yes | No | 8,000 | 12 / 3 / 0 | 12 / 3 / 0 | 0 / 0 / 10 | 0 / 0 / 0 |
| | Yes | Yes | 16,000 | 1,138 / 1,044 / 77 | 1,138 / 1,044 / 77 | 2,815 / 2,379 / 420 | 0 / 10 / 0 |

The other mixes had no wrong answer under any design.

**Own falls** is as good as any until a restart meets skew. If one replica stamps the restart before a gap's edge and the other after it, the joined series has two falls, and each is within one replica's own samples. Only the samples further off tell that they are one. So no rule that looks at the edges alone can be right there, and over a third of those histories came out wrong.

**The patch** looked sufficient, and the two scripts' cases are among those that it should mend. But a correction still shows where its void was left out, so `Skew` put the peak from before a restart behind a corrected value from after it.

**Corrected samples** first judged only the gap against the correction, and the last row still had 142 old values among the samples that counters were shown. A correction of a sample that skew hides is now hidden with it, for readers of counters alone.

The 18 cases with skew and no restart were not looked into. A correction above the next reading is a reset for a single sender too, and stays one where the samples around it fit with no skew.

## What a rollup takes away

`Skew` still depends on the samples around a gap, so the answer must be kept when those go. Cutting the histories at a random time near the gap hid a sample that had shown in 1% of those with restarts and skew, and changed a value in over 2%.

| Option | Verdict |
| --- | --- |
| Give the join the last bucket's last point | On paper. It mends the one script, and `Skew` asks 24 witnesses |
| Leave 132 raw samples of each copy before the end | On paper. Every export, delete and later rollup would have to know that they are not due |
| Store the next samples as a bucket's single points | On paper. It needs no new format, but would hide a later correction and outlive a delete by replica |
| **Note the times that must show, as `HIDES` notes those that must not** | Built, as the columns `SHOWS` and `SHOWN_AS`. They [overrode a later correction](bugs/noted_value_overrides_correction.md), and format level 7 keeps the samples before the end instead |

A note names a time, and the sample is read as it then stands. Only a value that `Skew` had borrowed from beside a restart is stored.
Notes do not follow later writes. If the first replica's backlog fills a noted gap after the rollup, both samples show. That needs a write within an hour of the rolled-up times.

## The model test

`LastingAnswersTest` draws 120 counters around the end of the rolled-up times, with skew, gaps, restarts, stale markers, corrections, revisions, resends, spellings and deletes. It begins at format level 5. Every answer, cached or not, must last through a restore, the finalize, a flush, merges, an import, the rollup, and an import and a restore of rollups into a cluster whose panels are open.
`SavedPairsTest` does the like on real processes, with 300 pairs that the real 0.8.0 stored.

| Planted bug | Of the script | Seeds of 3 that failed | After |
| --- | --- | --: | --- |
| Buckets note no sample that must show | `rollup_changes_increase_of_corrected_pair` | 3 | The rollup |
| A bucket's row touches only its own time | `imported_rollups_leave_cache_stale` | 3 | The import of rollups, cached |
| `max_revision` chooses the streams to name | `max_revision_swaps_spellings_until_flush` | 3 | A flush |
| Late samples keep their values until the settlement | `finalize_fakes_reset_in_pair` | 3 | The finalize |
