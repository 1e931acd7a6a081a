# A restore of a delete's range lacks the twin that the delete took outside it

Open.

**Found by** the author of the fix, by reading, and shown by an independent test of the fix.

**How it showed.** Replica b scraped 2 s after a, and a delete's range ended on a's sample. After `restore --match` of that range the pair showed as before, but `{replica="b"}` lacked that scrape.

**Cause.** A delete takes the other replica's sample of a deleted scrape even outside its range. A restore writes only what is inside.

**Why it is open.** No fix was built. The restore would have to join the pair at both bounds to tell which hidden samples are twins, and at rolled-up times `CutScrapes` must not count them twice. A range that is wider by half an interval brings the sample back.

**Test.** The script `restore_lacks_twin_outside_range`, which is expected to fail.
