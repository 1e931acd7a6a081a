# Open: a second delta of one step replaces the first

It is what [the fix for Micrometer](last_delta_replaces_whole_step.md) left, as an independent check noted. A sender that names no SDK sent 600 and then 7 for one interval. Both got 200, and 7 was kept.

**Cause.** A delta is stored at its end, and the last write to a point wins.

**Tried (0a988597a, since removed).** Every delta was dated by its value, as Micrometer's are, which would also end the test of who sent it. On real processes, with the gateway changed between the columns:

| Requests | Right | Today | Every delta dated by its value |
| --- | --: | --: | --: |
| The script's three steps | 1,207 | 607 | 1,207 |
| 5, corrected to 7 | 7 | 7 | 12 |
| The same with `revision=1` | 7 | 7 | 12 |
| 5, and its resend after the change | 5 | 5 | 10 |

So it mends one history and breaks three. Corrections are plain use for meters, and OpenTelemetry forbids a sender two deltas for one interval.

**Why no fix exists.** Let R1 and R2 be two requests with one series and one interval, and the values 5 and 7. In one history R2 is a second part, and the sum must be 12. In another it is a correction, and P1 demands 7.
The bytes, their order and their times are the same, so whatever accepts R2 is wrong in one of them. Storing each start or each value adds nothing, since both histories have the same.

A refusal must also be the same in both:

| Refusing | Against it |
| --- | --- |
| R2 always | It is a sound request if it comes alone, so that is to refuse all deltas of senders that name no SDK |
| R2 once R1 is stored | It refuses every correction without a revision, and the second part is lost all the same, only with a word. The leader would have to read before it acknowledges, which it cannot in a failover or a store outage |

Only the sender can say which it means, and it can today: a second part gets a time of its own, if only a nanosecond later.

**Test.** The script of this name, which is expected to fail. `OtlpTest.aDeltaKeepsItsTimeWhateverItsStart` holds the other side.
