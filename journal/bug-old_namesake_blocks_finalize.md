# Open: an old namesake holds up `upgrade --finalize`

Found by an independent test of [the fix that made it reachable](bug-founder_id_taken_for_good.md), 4b748ff3. No fix has been tried.

**How it shows.** A gateway of 0.5.0 was started twice as `l3`. Finalizing then says that the upgraded log node `l3` needs the new release, until that is restarted.

**Cause,** by reading. `LevelStore` keeps records by id and start number, and each role counts its own starts. The reverse may hide a running old namesake.
