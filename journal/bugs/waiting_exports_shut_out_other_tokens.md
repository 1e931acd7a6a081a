# One token's waiting exports shut out all others

**Found by** an independent test of the limits of reads. 0.9.0 has it.

**How it showed.** A token that may run two reads began 32 exports. Every other token's export got 503.

**Cause.** A place among the gateway's 32 was taken before the token's turn, with no share for each token. The turns of Parquet writers had the same fault.

**Fix.** `ExportPlaces` counts only as many of a token's exports as it may run, and lets 32 more wait. Half as many places again are kept for tokens that have none, so a token without a limit cannot take all either. Parquet's turns go by the same rule.

**Cost.** Up to 48 exports run on a gateway, and Parquet writers can take half of the query memory and not a third. Tenants that share one token share its places.

**Test.** `ExportPlacesTest`.

An independent check found `ParquetTurnsTest` as strict as before: it only passes a token with no limit. The script held again.
