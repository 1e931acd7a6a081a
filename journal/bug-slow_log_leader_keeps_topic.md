# Open: `slow_log_leader_keeps_topic`

Found by an independent test. No fix has been tried. [Its script](../testing/known-bugs/scripts/slow_log_leader_keeps_topic.py) shows it, and the finder's note follows.

A log leader on a slow link keeps its topic, and stops every writer

**Kind.** Hang (no loss seen). **Brought by dc91e5b1.** Its parent and 0.5.0 hold.
**Promise.** W4/P8 (no one slow machine stops the others), a slow log leader is set aside within 10 s, without errors.
**Trigger.** The leader's outgoing link alone falls to 10 Mbit/s, under 16 senders of 500 KB twice a second. Or to 2 Mbit/s, with one request of 8 MB.
**Expected.** A follower takes over, as before: a pause of 1 s, and only 204s.
**Got.** Plain load: pauses of 15 and 28 s, 503s and 504s, and the same leader at the end. One request: no write for all of 30 and 44 s, and 504s.
**Runs.** 2 of 2 in each form. The control (a follower's link) holds in both. Parent of dc91e5b1: 1 s. 0.5.0: 1.0 and 1.5 s.
**Cause.** `Silence.tick` excuses a leader whose bytes trickle in at any rate, for 60 s from its last whole message, and `Progress` does the same for its check of quorum.
The journal lists this as a cost, but nothing takes over the job: `SlowNodes` did not name the node in the two runs whose logs I read (why was not traced).
The followers' links are idle and fast, so a new leader would commit the entry in 2 s.
