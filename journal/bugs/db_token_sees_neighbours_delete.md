# A tenant's delete showed in a neighbour's list

**Found by.** An independent test of deletes, rules and read routes, on real processes at d00ab12f. 0.5.0 has it too.

**How it showed.** The token of `east` deleted `{customer="jane.doe",db="west"}`. The token of `west` listed that delete with its label values, though none of its points went.

**Cause.** The list asked only whether each selector has `db=OWN`. The token's own db is added to what it sends, so this one had both.

**Fix.** 325f8e82. `Selector.isConfinedTo` also wants no other `db=`. The audit's digests, by which purged deletes are listed, go through the same method.

**Test.** `TokenSightTest.aDbsTokenSeesItsOwnPurgedDeletesAndNoOthers` and `AuditLineTest.aDeleteThatNamesTwoDbsIsOfNeither`. Both fail without the fix.

**Cost.** Such a delete, which can take nothing, is not in its sender's list either. An unconfined token sees it.
