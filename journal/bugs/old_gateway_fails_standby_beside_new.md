Superseded: it no longer arises, since [no node runs beside 0.5.0](../old-releases.md).

# Open: beside a new gateway, an old one answers a standby's write with one 504

**Found by** an independent test, and by the history checker in an upgrade with no fault. With one of two gateways upgraded, the replica that 0.5.0 calls standby wrote through the other. It got 504 after 4.3 s,
"another gateway has not said which HA replica it stores". From then on that gateway stores both replicas. Its script shows it.

**Cause.** 0.5.0 leaves the standby's samples out, and only then asks the other gateways to agree. A new gateway does not answer.

**Why no fix is safe.** The samples are left out before a new gateway hears of the write, and 0.5.0 cannot be changed. Its `AfterAgreement.outcome` has three ends:

| The new gateway | The writer gets |
| --- | --- |
| Is silent, as now | 504. The resend is stored |
| Answers that every replica is stored | 504, "has just elected another HA replica" |
| Agrees | 204, with the samples only in the old gateway's memory |

Agreeing was tried with a gateway of 0.5.0 standing in for it. The elected replica had stopped, the standby sent four samples, and then its gateway was upgraded. All four were acknowledged and lost.
With a silent new gateway, and a resend after the 504, none was (one run each). So the 504 stays.

Nor can a new gateway speak first. Elections are kept by a hash of each target, which it learns only from a write that is already judged, and 0.5.0 stops leaving samples out only once a round has failed.

**What users can do.** Nothing is needed if the writer retries a 504, as Prometheus does.
