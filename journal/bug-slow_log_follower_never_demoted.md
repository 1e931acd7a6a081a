# Open: `slow_log_follower_never_demoted`

Found by an independent test. No fix has been tried. [Its script](../testing/known-bugs/scripts/slow_log_follower_never_demoted.py) shows it, and the finder's note follows.

A follower on a slow link stays a voter, so one more death stops the topic

**Kind.** Hang (no loss seen). **Brought by dc91e5b1.**
**Promise.** demotion, then a spare stands in and writes resume within seconds, W4/P8. Two faults, 10 s apart, which is past the 5 s of docs/promises.md.
**Trigger.** Four log nodes. One follower's incoming link falls to 10 Mbit/s under 16 MB/s of plain writes. After 10 s the other follower is killed.
**Expected.** As in 0.5.0: the slow one is demoted, the spare stands in, a pause of 4 s, and only 204s.
**Got.** No write for all the 25 s watched, 504s, `in_sync` is the leader alone, and the spare is unused. `/admin/topics` says `blocked: false`.
**Cause.** `Progress.givenUp` counts only `Silence`, which a busy connection resets. A voter that falls behind without bound is never demoted. A frozen one is, so slow is worse than dead.
**Runs.** 2 of 2. The control (frozen in place of slow), the parent of dc91e5b1 and 0.5.0 each hold, with a pause of 4 s.
