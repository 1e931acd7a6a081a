# One site's pending deletes made another's reads time out

Found by an independent test of [the shared index](pending_deletes_exhaust_heap.md), 96ebf417, which brought it. No release has it.

**How it showed.** One site had 750 pending selectors with regular expressions. A site in another region of the node had 40,000 series and one plain delete.
Its count took 13 to 14 s in place of 0.1, and did so again after each new delete at the first site.

**Cause.** The node's index tried all of its expressions on a key, and the region dropped others' matches only afterwards. What scans had learned of a file's keys
was thrown away with each edition of the index, whoever's delete had brought it. The earlier journal names both as costs, unmeasured.

**Fix** (024ff1fc). A region sees a *part* of the edition: the same tables, and a bit for each selector that says whether it is the region's. Others' expressions are never run,
and others' values single out no key. Regions with the same deletes share a part. A remembered outcome says which expressions were tried, and counts only for those.

A key that was spared has failed a condition of every selector that is anchored on a label, and that stays true under any edition. So a file keeps its spared keys until
one of the region's own selectors moves its anchor to or from the metric.

**What we turned down.** An index for each region is what filled the heap. Keeping spared keys whatever the edition gives wrong answers once an anchor moves from the metric to a
label, as `whatAScanLearnedUnderOneEditionIsNotTrustedUnderTheNext` is there to show.

**Tests.** `SharedSelectorsTest.anotherRegionsExpressionsAreNotTried` and `anotherRegionsDeleteDoesNotMakeKeysBeLookedUpAgain`, which failed without the fix.
`SelectorIndexTest.partsOfOneIndexEachFindTheirOwnSelectors` compares random parts with trying each selector. The count now takes 0.03 to 0.06 s, as it does without the 750,
and the case that filled the heap still passes.

**Cost.** A few bits for each pending selector and each distinct part, and a pass over the index when a region first reads under an edition. Expressions are now stepped through
by a bit set, also for retention rules; that was not measured. No format changed.

**Left.** The edition is still built for the whole node. A read that needs a new one, after its region's own delete or after a purge, waits for time in proportion to the node's backlog.
