# Open: fixes of the log that wait for the finalize

Each of these was [found on 0.7.0](README.md) and is fixed at level 5. Until the finalize, the new release still has it.

| Script | The fix | Why it waits |
| --- | --- | --- |
| `table_lost_before_finalize` | [A second copy of each table](lost_table_stops_region.md) | 0.7.0's purge would miss a key that it does not know, and its sweep would delete one that it does |
| `entry_lost_before_finalize` | [Later entries name the table](one_lost_entry_drops_all_later_rows.md) | It was first used at once, and [ended nodes of 0.7.0 after a rollback](rollback_recovery_kills_storage.md) |
| `log_damaged_before_finalize` | [Checksums for each record, and trailers](forced_recovery_loses_sound_neighbours.md) | 0.7.0 would take the new headers for damage. It would probably pass over a trailer, which was not tried |
| `restore_before_finalize_revives_expired` | [The settings keep lapses until their purge](accepted_loss_revives_expired.md) | 0.7.0 takes its list of deletes to have no gaps |
| `index_takes_room_before_finalize` | [The journal records commits](restart_index_takes_last_room.md) | 0.7.0 cannot read that record |

[Manifests' proofs](lost_manifest_unnoticed.md) wait too, since 0.7.0 would never delete them.

**Since 0.9.0** no cluster runs at level 4, so this is [gone](../level-4-goes.md).
