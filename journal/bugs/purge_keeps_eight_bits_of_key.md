# Not a bug: a purge leaves 8 bits of a second spelling's key

A lead from reading [the fix for slow listings](name_in_doubt_slows_listings.md). It is true, and breaks no promise.

**What stays.** A manifest says which of 256 groups of keys have ever had a later spelling, each with the length of one measurement. A key's group is 8 bits of a hash of all its labels.

**Why that is allowed.** A purge must remove points, and the labels of series that have none left. No label follows from a group, since one in 256 of all possible keys leaves the same bytes.
Someone who guesses a whole key can at most rule it out, or fail to. That does single out one of a few candidates if few groups are marked. The audit, which is kept for good, confirms a guess of a deleted value with 128 bits.
[An earlier manifest's 64 bits](purge_keeps_spelling_hash.md) confirmed a guess too, and were removed.

**Not chosen.** A purge could mark all 256 groups. After any purge, one stray line would then again have every series of its name looked up, and fail their reads in a store outage.

**Test.** `SpellingsTest.whatIsSavedOfARivalsKeyIsTheSameForOneKeyIn256`: 25,600 customers leave only 256 different records, each shared by at least 50.
