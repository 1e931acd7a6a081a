# Bug notes

Each note is named after the script that showed its bug. It says who found it, its cause, the fix and its cost, what was tried in vain, and what is left.
A note describes the code of its day. The [manual](../../docs/known-issues.md) lists what is open now.

## Notes since 0.9.0

- [The asset list was refused for 150,000 meters](asset_recipe_refused_for_a_fleet.md)
- [An audit page's copy kept its old link](audit_copy_keeps_old_link.md)
- [An unreadable sector at a journal's end stops a topic after a loss of power](bad_sector_at_journals_end_stops_topic.md)
- [An heir that stopped briefly was not set aside](briefly_stopping_heir_not_set_aside.md)
- [The log blamed a broken export on its client](broken_export_is_blamed_on_client.md)
- [Millions of buffered resends of one series gave its query 422](buffered_resends_fail_query.md)
- [The recipe by meter billed a register's fall](by_meter_bills_a_fall.md)
- [The recipe by meter missed a fall between two sites](by_meter_misses_fall_between_sites.md)
- [`step()` was no month inside a subquery, or beside `@`](calendar_step_is_no_month_in_subquery.md)
- [Changing sets of fields ran a flush out of heap](changing_field_sets_kill_flush.md)
- [A controller that was cut from the storage nodes never gave way](controller_cut_from_storage_never_yields.md)
- [A controller that was elected inside a cut zone was never replaced](controller_elected_in_cut_zone_stays.md)
- [A controller without the store kept a slow node](controller_without_store_keeps_slow_node.md)
- [A gateway that was cut off stayed ready](cut_off_gateway_stays_ready.md)
- [A controller in a cut zone moved every region into it](cut_zone_takes_every_region.md)
- [A damaged page of the audit let its deletes run again](damaged_audit_page_lets_delete_run_again.md)
- [A delete beside rollups left a stale marker](delete_beside_rollups_leaves_stale_marker.md)
- [A delete during a backup could not be undone from it](delete_during_backup_cannot_be_undone.md)
- [A delete during a backup was undone only in the regions copied before it](delete_during_backup_is_undone_in_part.md)
- [A delete took the whole of a bucket that was hidden in its grace](delete_in_grace_takes_whole_bucket.md)
- [Early times were refused on import](early_times_refused_on_import.md)
- [A restore silently undid an erasure that was made while it ran](erasure_during_match_restore_comes_back.md)
- [Points that were erased during `restore --match` showed again](erasure_during_match_restore_shows.md)
- [An expiry renamed a second spelling's buffered points](expiry_renames_buffered_spelling.md)
- [`skerry export` gave up after six silent minutes](export_gives_up_after_six_silent_minutes.md)
- [`skerry export --timeout` waited for a frozen gateway](export_timeout_waits_for_frozen_gateway.md)
- [An exported query was empty for bounds in milliseconds](exported_query_empty_for_millisecond_bounds.md)
- [A backup that failed had added one and deleted another](failed_backup_deletes_older_one.md)
- [A reader that failed while it loaded rows left the buffer in use](failed_load_leaves_buffer_in_use.md)
- [A start that an outage cut short made the next one end when the store returned](failed_start_ends_node_at_stores_return.md)
- [A log node's start that was cut short spent its marker](failed_start_spends_marker.md)
- [A failover jammed a store that queues](failover_jams_store_for_good.md)
- [The failover of a nearly full table ended gateways](failover_of_nearly_full_table_kills_gateways.md)
- [A fast clock let a late copy of a delete run again](fast_clock_lets_late_delete_run_again.md)
- [The finalize faked a reset in a pair](finalize_fakes_reset_in_pair.md)
- [The first delete after a takeover held up every change of the settings](first_delete_holds_up_settings.md)
- [After a whole restart, the first node back got every region](first_node_back_gets_every_region.md)
- [Open: a panel of the fleet starves](fleet_panel_starves.md)
- [A flood stored nothing for 20 s](flood_stores_nothing.md)
- [A follower never got a file that an outage had withheld](follower_never_copies_missed_file.md)
- [A forced recovery destroyed what a storage node had flushed to its disk](forced_recovery_destroys_flushed_files.md)
- [A forecast in a settled file failed rules after a failover in an outage](forecast_fails_rules_after_failover_in_outage.md)
- [A forgotten node came back drained](forgotten_node_returns_drained.md)
- [A burst of long texts to format ended a gateway](format_query_kills_gateway.md)
- [`format_query` refused `step()`](format_query_refuses_step.md)
- [Large appends in flight can need more room than a restart has](full_log_disks_stop_restarted_topics_with_large_appends.md)
- [A full spill's 503 blamed the sender's share of memory](full_spill_blames_memory.md)
- [A log node on a full XFS disk never reached the room that it held for a restart](full_xfs_keeps_room_from_restart.md)
- [Functions kept `__type__` and `__unit__`](functions_keep_type_labels.md)
- [A gateway that restarted in a store outage renewed every limit on new series](gateway_restart_in_outage_renews_series_limit.md)
- [A gateway did not start with an -Xmx](gateway_will_not_start_with_xmx.md)
- [A node's hello told the key of command lines' digests](greeting_gives_key_of_command_digests.md)
- [An heir's prefetches starved its manifests](heirs_prefetches_starve_their_manifests.md)
- [Open: a held region is not tried in a store outage](held_region_never_tried_in_outage.md)
- [A label that was named as the replica's passed the limit on new series](import_copies_pass_series_limit.md)
- [An import dropped one of two values in a long line](import_drops_second_value_of_long_line.md)
- [Imported rollups left a cached panel stale](imported_rollups_leave_cache_stale.md)
- [`info` gave a series another resource's labels](info_gives_other_resources_labels.md)
- [`info` with a matcher gave a series another resource's labels](info_matcher_gives_other_resources_labels.md)
- [`info` gave a bare resource another's labels](info_of_bare_resource_is_anothers.md)
- [A join listed a series twice](join_lists_series_twice.md)
- [A restore from a copied store ignored later deletes](keep_deletes_ignored_for_copied_store.md)
- [A large fleet's known series were refused after a gateway's restart](known_replicas_refused_after_gateway_restart.md)
- [Large entries starved their neighbours](large_entries_starve_neighbours.md)
- [A large OTLP batch failed healthy nodes over](large_otlp_batch_fails_over_healthy_node.md)
- [A large OTLP batch showed in part](large_otlp_batch_shows_in_part.md)
- [A large `--spill` spilled nothing, and the forecast promised days](large_spill_spills_nothing_unwarned.md)
- [Micrometer's last delta replaced a whole step](last_delta_replaces_whole_step.md)
- [Nodes that restarted in an outage ended if no controller ran](late_controller_ends_restarted_nodes.md)
- [A late copy of `skerry delete`'s second run took newer points](late_copy_of_drawn_id_deletes_again.md)
- [A late copy of a delete ran again after 65,536 others](late_delete_runs_again_after_many_others.md)
- [A store outage of three minutes stopped the writes of a full cluster](log_loops_drown_in_outage.md)
- [Slow exports with long lists ended a storage node](long_expressions_kill_storage_node.md)
- [A long `extra_filters[]` ended a gateway](long_extra_filter_kills_gateway.md)
- [A long label stored a series in another db](long_json_label_crosses_dbs.md)
- [A long label spun a gateway's thread for good](long_json_label_hangs_gateway.md)
- [Long selectors were charged to no budget](long_selectors_are_not_charged.md)
- [One token's long runs of untimed lines starved another's](long_untimed_runs_share_one_queue.md)
- [A second lost spilled file stopped writes for a minute](lost_spills_refuse_writes.md)
- [A delete that was made up after a restore could take the cluster's own writes](made_up_delete_takes_own_flush.md)
- [A malformed key stopped its region's flushes for good](malformed_key_stops_region_for_good.md)
- [Many cached panels stalled a storage node at a flush](many_cached_panels_stall_flush.md)
- [One request with a million measurements stalled a node for minutes](many_measurements_stall_node.md)
- [An export of 600,000 buffered metrics ran out of memory](many_metrics_in_buffer_fail_export.md)
- [Partly open: a series with thousands of replicas is read in quadratic time](many_replicas_read_slowly.md)
- [`--max-age` left the billed month open](max_age_leaves_billed_month_open.md)
- [`max_revision` was refused for series that stay raw](max_revision_refused_for_raw_meters.md)
- [`max_revision` swapped two spellings until a flush](max_revision_swaps_spellings_until_flush.md)
- [A meter that moved back was billed twice](meter_that_moves_back_billed_twice.md)
- [Minutes and hours landed in 1970](minutes_and_hours_land_in_1970.md)
- [A hot region that had moved never caught up](moved_hot_region_never_catches_up.md)
- [A predicate on a tag with no name deleted only revisions](nameless_predicate_deletes_only_revisions.md)
- [A bucket's note overrode a later correction](noted_value_overrides_correction.md)
- [A start without the store made an old copy of the store pass for the node's own](old_copy_learns_of_last_start.md)
- [A restore silently revived an erasure of which 0.8.0 kept no record](old_erasure_left_no_record.md)
- [`limits --closed-through` succeeded at a gateway that ignored it](old_gateway_ignores_closing.md)
- [A bucket of 0.9.0 hid a NaN from a bill](old_rollup_hides_nan_from_bill.md)
- [One bad correction refused its whole request](one_bad_correction_drops_request.md)
- [One cut link stopped a gateway's deletes](one_cut_link_stops_gateways_deletes.md)
- [One db's delete stopped another's reads](one_dbs_delete_stops_others_reads.md)
- [One db's deletes used up the room of all](one_dbs_deletes_refuse_all_others.md)
- [Open: one death topples nodes with very many regions](one_death_topples_nodes_with_many_regions.md)
- [One series in many forms ended a gateway](one_series_in_many_forms_kills_gateway.md)
- [Large requests ended a small storage node](otlp_batches_exhaust_small_heap.md)
- [A resource had one series in JSON and another in protobuf](otlp_encoding_changes_series.md)
- [OTLP's JSON stored `-0` as `0`](otlp_json_loses_negative_zero.md)
- [One OTLP request of many scopes held other senders' writes](otlp_scopes_freeze_other_writes.md)
- [A storage node could not restart on an XFS disk that its own cache had filled](own_cache_stops_start_on_xfs.md)
- [Skew faked a reset in a subquery of an expression](pair_fakes_reset_in_subquery_of_expression.md)
- [Lookbacks that were set at once passed their limit](parallel_lookbacks_pass_limit.md)
- [Uploads that shared a slow link all timed out](parallel_uploads_all_time_out.md)
- [Parquet exports of long texts ended a gateway](parquet_export_of_long_texts_kills_gateway.md)
- [DuckDB found no NaN in a Parquet export](parquet_hides_withheld_bills.md)
- [Prometheus counted a partial remote write as wholly failed](partial_remote_write_counts_as_all_failed.md)
- [The peak recipe missed a gap between two sites](peak_misses_gap_between_sites.md)
- [The peak recipe was refused for 50,000 meters](peak_recipe_refused_for_a_fleet.md)
- [Prometheus 2 found no escaped metric by a regular expression](prometheus2_regex_misses_escaped_names.md)
- [Open: Prometheus' names merge across requests](prometheus_names_merge_across_requests.md)
- [A purge after splits flooded the store](purge_after_splits_floods_store.md)
- [Putting the latest disks back after an unseen rollback lost a flush](put_back_disks_name_removed_manifest.md)
- [Rare polls lost their warning in exports and rollups](rare_polls_lose_warning_in_rollups.md)
- [Rare polls counted twice, unwarned, in a long export and in remote read](rare_polls_unwarned_in_long_export.md)
- [Refreshing a long query ended the storage nodes](refresh_of_long_query_kills_storage_nodes.md)
- [A refused export said only "Premature EOF"](refused_export_says_premature_eof.md)
- [The names in refused JSON stayed in a gateway](refused_json_names_stay_in_gateway.md)
- [Refused lines without timestamps stopped other tokens](refused_untimed_lines_stop_other_tokens.md)
- [Counting one write's new series got healthy nodes failed over](refused_wide_lines_fail_over_healthy_node.md)
- [A remote read kept a core busy, and could not be stopped](remote_read_cannot_be_stopped.md)
- [A notice about an unknown region ended a gateway](renumber_of_unknown_region_kills_gateway.md)
- [A repeated delete succeeded and left a replica's sample](repeated_delete_leaves_hidden_copy.md)
- [Connections that were reset kept their memory](reset_back_fill_leaks_body_memory.md)
- [On a tight store, the first node back kept the others from starting](restart_gives_first_node_the_cluster.md)
- [A node that restarted in an outage and lost its directory never used the store again](restarted_node_never_regains_store.md)
- [A restore flattened rollups that were hidden when their backup was made](restore_flattens_rollups_in_grace.md)
- [A restored cluster ran a delete again if a page of the audit had been lost](restore_forgets_deletes_of_lost_page.md)
- [A restore of a delete's range lacked the twin that the delete took outside it](restore_lacks_twin_outside_range.md)
- [A restore revived what an InfluxDB delete of 0.8.0 had erased](restore_revives_erasure_made_by_old_release.md)
- [A restore revived an old erasure in a db with a slash](restore_revives_old_erasure_in_db_with_slash.md)
- [A restored cluster stored a resent OTLP request twice](restored_cluster_doubles_resent_otlp.md)
- [A longer period made the cluster forget restored rollups](restored_rollups_forgotten_by_longer_period.md)
- [A restored void took a later correction](restored_void_takes_later_correction.md)
- [A restored void takes a correction that is written beside the restore](restored_void_takes_racing_correction.md)
- [Gateways that had left kept a cut-off controller in place](retired_gateways_block_takeover.md)
- [Nodes that had left long ago delayed a failover](retired_gateways_delay_failover.md)
- [A standby whose link returned deposed a healthy controller](returning_standby_deposes_controller.md)
- [One rollback had two complaints, and a test knew one](rollback_complaint_depends_on_members.md)
- [Rollups changed a bill with a NaN, and refused a restart](rollup_changes_bill_with_nan_or_restart.md)
- [A rollup changed a corrected pair's increase](rollup_changes_increase_of_corrected_pair.md)
- [The runbook's export and import undid a flushed correction and a delete](runbook_import_undoes_flushed_writes.md)
- [An SDK's two deltas of one tick replaced each other](sdk_deltas_of_one_tick_overwrite.md)
- [Open: a second delta of one step replaces the first](second_delta_of_step_replaces_first.md)
- [A shared file of settings changed an exported query](shared_config_changes_exported_query.md)
- [A gap's energy was billed at the peak price](short_gap_billed_at_peak_unlisted.md)
- [A site's rule waited behind the rules of the fleet](site_rule_waits_behind_fleet_rules.md)
- [A disk that stalled emptied the cache](slow_disk_call_empties_cache.md)
- [Writes break slow exports (open)](slow_exports_broken_by_writes.md)
- [A slow link failed every backup](slow_link_fails_every_backup.md)
- [A slow listing kept a topic without a leader](slow_listing_keeps_topic_leaderless.md)
- [Slow uploads kept a hot region from splitting](slow_uploads_keep_hot_region_unsplit.md)
- [Further spellings of an imported series passed the limit on new series](spellings_of_imports_pass_limit.md)
- [A split behind a backlog of uploads failed reads](split_behind_uploads_fails_reads.md)
- [A start without the store made purges wait 15 minutes](start_without_store_delays_purge.md)
- [`stats=all` told a token what other dbs hold](stats_reveal_other_dbs_labels.md)
- [A stopping storage node never said that its writes were saved](stop_hides_that_writes_are_saved.md)
- [A restore that stopped partway hid an erasure that it had undone](stopped_restore_hides_undone_erasure.md)
- [Three errors of the store cancelled a search for voids](store_errors_cancel_search_for_voids.md)
- [A store that refused puts cost a topic a voter](store_that_refuses_puts_costs_a_voter.md)
- [The simulator left down a node that had to end](stranded_start_fails_simulator.md)
- [One large request to a stuck region kept writes from its whole node](stuck_otlp_request_blocks_whole_node.md)
- [An hour had the wrong tariff when the clocks changed](tariff_hour_wrong_when_clocks_change.md)
- [One throttled prefix slowed a whole node](throttled_prefix_slows_failover.md)
- [A trickle flushed a region with 3.6M label sets every 2 s](trickle_flushes_large_region.md)
- [Two brief stalls of a disk, hours apart, lost a spilled file](two_brief_stalls_lose_spilled_file.md)
- [With two zones and a spare, the loss of either zone stopped writes](two_zones_either_loss_stops_writes.md)
- [A `__type__` broke off an exported join](type_label_breaks_exported_join.md)
- [New series of known labels and names passed the limit in an unread region](unread_region_passes_known_names.md)
- [An upgraded cluster merged OTLP's names silently](upgraded_cluster_merges_otlp_names.md)
- [An upgraded cluster stored command lines in clear](upgraded_cluster_stores_command_lines.md)
- [An upgraded pair's daily polls counted twice, unwarned](upgraded_pair_counts_daily_polls_twice.md)
- [One void of 0.8.0 failed every rate](upgraded_pair_fails_rate.md)
- [A store of over 5 s a call stalled a failover](very_slow_store_stalls_failover.md)
- [vmalert refused the manual's queries](vmalert_refuses_manuals_queries.md)
- [One token's waiting exports shut out all others](waiting_exports_shut_out_other_tokens.md)
- [Files that were fetched whole pushed out the pages that panels read](whole_files_push_out_read_pages.md)
- [A wide Parquet export broke off](wide_parquet_export_breaks_off.md)
- [A controller that had lost the log stayed active, and failed nothing over](zone_cut_from_log_stops_all_writes.md)

## The count for 0.8.0

It has the 158 bugs that were known in 0.7.0, and 212 that were found since, many of them caused or left by a fix. The classes of the later ones are model-labelled.
A bug that was fixed in part counts as fixed, and its remainder as another. "No fix" means that its note argues so, or that it ends at the finalize.

| Class | Fixed | Gone with level 3 | No fix | Open |
| --- | --: | --: | --: | --: |
| Lost data or a wrong answer | 144 | 7 | 22 | 8 |
| Security | 14 | 0 | 2 | 1 |
| A crash or a hang | 26 | 0 | 0 | 1 |
| Availability | 64 | 0 | 3 | 27 |
| Other | 45 | 0 | 1 | 5 |

## With a script that still shows the bug

| Script | Class | State |
| --- | --- | --- |
| [idle_topic_starts_first](idle_topic_on_other_log_nodes.md) | Lost data or a wrong answer | Open |
| [influx_erasure_misses_backed_up_fields](influx_delete_misses_points_in_grace.md) | Lost data or a wrong answer | Open |
| [late_replica_cannot_rewrite](late_replica_cannot_rewrite.md) | Lost data or a wrong answer | Open |
| [pair_skew_lowers_raw_counter](pair_skew_lowers_raw_counter.md) | Lost data or a wrong answer | Open |
| [restored_raw_pair_fakes_reset](restored_raw_pair_fakes_reset.md) | Lost data or a wrong answer | Open |
| [skewed_short_lives_count_twice](skewed_short_lives_count_twice.md) | Lost data or a wrong answer | Open |
| [suspended_storage_meets_new_gateway](suspended_storage_meets_new_gateway.md) | Lost data or a wrong answer | Open |
| [two_bad_sectors_take_whole_request](forced_recovery_loses_sound_neighbours.md) | Lost data or a wrong answer | Open |
| [audit_lost_before_finalize](damaged_audit_page_revives_erased.md) | Lost data or a wrong answer | No fix |
| [backlog_before_finalize_undoes_correction](lagging_replica_undoes_correction.md) | Lost data or a wrong answer | No fix |
| [entry_lost_before_finalize](before_the_finalize_from_0.7.0.md) | Lost data or a wrong answer | No fix |
| [influx_delete_before_finalize_misses_grace](influx_delete_misses_points_in_grace.md) | Lost data or a wrong answer | No fix |
| [known_otlp_resources_share_series](known_otlp_resources_share_series.md) | Lost data or a wrong answer | No fix |
| [known_two_cloned_voters](known_two_cloned_voters.md) | Lost data or a wrong answer | No fix |
| [late_write_undoes_correction](late_write_undoes_correction.md) | Lost data or a wrong answer | No fix |
| [log_damaged_before_finalize](before_the_finalize_from_0.7.0.md) | Lost data or a wrong answer | No fix |
| [lost_names_take_their_series](lost_entry_takes_its_series.md) | Lost data or a wrong answer | No fix |
| [manifest_lost_with_its_proof](lost_manifest_unnoticed.md) | Lost data or a wrong answer | No fix |
| [match_restore_before_finalize_loses_spelling](match_restore_before_finalize_loses_spelling.md) | Lost data or a wrong answer | No fix |
| [otlp_deltas_of_one_step_overwrite](otlp_deltas_overwrite.md) | Lost data or a wrong answer | No fix |
| [otlp_deltas_overwrite](otlp_deltas_overwrite.md) | Lost data or a wrong answer | No fix |
| [otlp_metric_names_merge](otlp_metric_names_merge.md) | Lost data or a wrong answer | No fix |
| [pair_delete_hides_sample_outside](pair_delete_hides_sample_outside.md) | Lost data or a wrong answer | No fix |
| [pair_late_scrape_after_miss_doubles](pair_late_scrape_after_miss_doubles.md) | Lost data or a wrong answer | No fix |
| [pair_newest_scrape_counted_twice](pair_newest_scrape_counted_twice.md) | Lost data or a wrong answer | No fix |
| [pair_rare_polls_counted_twice](pair_rare_polls_counted_twice.md) | Lost data or a wrong answer | No fix |
| [proxy_delays_delete_without_id](proxy_delays_delete_without_id.md) | Lost data or a wrong answer | No fix |
| [restore_before_finalize_revives_expired](before_the_finalize_from_0.7.0.md) | Lost data or a wrong answer | No fix |
| [put_back_disks_name_removed_manifest](../log-rejoin.md#an-idle-topics-own-proof) | Lost data or a wrong answer | Open |
| [short_rollback_with_new_gateways](short_rollback_goes_unseen.md) | Lost data or a wrong answer | No fix |
| [table_lost_before_finalize](before_the_finalize_from_0.7.0.md) | Lost data or a wrong answer | No fix |
| [late_put_stays_after_purge](late_put_outlives_purge.md) | Security | Open |
| [audit_digests_are_guessable](audit_digests_are_guessable.md) | Security | No fix |
| [write_token_learns_of_series](write_token_learns_of_series.md) | Security | No fix |
| [many_labels_flush_kills_storage](many_labels_flush_kills_storage.md) | A crash or a hang | Open |
| [closed_region_refuses_shuffled_writes](closed_region_refuses_shuffled_writes.md) | Availability | Open |
| [cut_off_reader_loses_files](cut_off_reader_loses_files.md) | Availability | Open |
| [followers_without_tables_stop](followers_without_tables_stop_unseen.md) | Availability | Open |
| [full_buffer_fails_reads_in_outage](full_buffer_fails_reads_in_outage.md) | Availability | Open |
| [full_followers_stop_restarted_topic](full_followers_stop_restarted_topic.md) | Availability | Open |
| [huge_export_breaks_on_sigterm](known_export_breaks_on_sigterm.md) | Availability | Open |
| [hung_uploads_stop_shuffled_writes](hung_uploads_stop_shuffled_writes.md) | Availability | Open |
| [known_split_unreadable_in_store_outage](known_split_unreadable_in_store_outage.md) | Availability | Open |
| [known_storage_dies_in_store_outage](known_storage_dies_in_store_outage.md) | Availability | Open |
| [large_failover_waits_for_flushes](large_failover_waits_for_flushes.md) | Availability | Open |
| [light_writers_first_request_refused](light_writers_first_request_refused.md) | Availability | Open |
| [log_restart_at_the_moment_of_a_death](log_restart_at_the_moment_of_a_death.md) | Availability | Open |
| [missing_file_stops_flush_of_name_in_doubt](missing_file_frees_its_names.md) | Availability | Open |
| [name_in_doubt_slows_listings](name_in_doubt_slows_listings.md) | Availability | Open |
| [purge_overrules_slow_backup](backup_fails_beside_purges.md) | Availability | Open |
| [refused_manifests_stop_shuffled_writes](refused_manifests_stop_shuffled_writes.md) | Availability | Open |
| [renamed_series_refused_within_retention](renamed_series_refused_within_retention.md) | Availability | Open |
| [restore_match_refused_beside_rollups](restore_match_refused_for_rollups.md) | Availability | Open |
| [restore_refused_before_compaction](restore_refused_beside_raw_metric.md) | Availability | Open |
| [skewed_move_stalls_cut_gateway](move_stalls_gateway_cut_from_log.md) | Availability | Open |
| [slow_store_fails_reads_cut_from_log](slow_store_fails_reads_cut_from_log.md) | Availability | Open |
| [starved_cluster_waits_for_frozen_leader](starved_cluster_waits_for_frozen_leader.md) | Availability | Open |
| [store_outage_fails_own_two_spellings](store_outage_fails_name_in_doubt.md) | Availability | Open |
| [stuttering_beside_busy_gateway](stuttering_beside_busy_gateway.md) | Availability | Fixed |
| [stuttering_heir_not_set_aside](stuttering_heir_not_set_aside.md) | Availability | Open |
| [tied_region_passes_over_follower](tied_region_passes_over_follower.md) | Availability | Open |
| [unreadable_sector_stops_log](unreadable_sector_stops_log.md) | Availability | Open |
| [witness_file_stops_restored_snapshot](witness_file_stops_restored_snapshot.md) | Availability | Open |
| [index_takes_room_before_finalize](before_the_finalize_from_0.7.0.md) | Availability | No fix |
| [one_old_disk_stops_other_topics](one_old_disk_stops_other_topics.md) | Availability | No fix |
| [rolled_back_topic_stops_sound_ones](rolled_back_topic_stops_sound_ones.md) | Availability | No fix |
| [export_fails_through_link_into_closed_folder](export_fails_through_link_into_closed_folder.md) | Other | Open |
| [fine_panel_never_cached](fine_panel_never_cached.md) | Other | Open |
| [metric_name_fails_promtool](faults_of_the_manual_in_0.7.0.md) | Other | Open |
| [spellings_of_imports_pass_limit](first_spelling_refused_as_new.md) | Other | Open |
| [unread_region_lifts_series_limit](unread_region_lifts_series_limit.md) | Other | Open |
| [old_rows_pass_before_finalize](unreadable_file_lets_old_rows_pass.md) | Other | No fix |

## The other notes, by name

- [`absent_over_time` refuses a nested subquery that 0.5.0 answers](absent_over_nested_subquery_refused.md)
- [A whole URL as a request's target got 404](absolute_target_gets_404.md)
- [An accepted loss brought expired points back](accepted_loss_revives_expired.md)
- [`--accept-data-loss` took merged files for lost](accepting_restore_drops_merged_files.md)
- [The rule that an upgrade added kept the old default for good](added_rule_outlasts_longer_default.md)
- [An empty or repeated tenant header reached other dbs](ambiguous_tenant_header_crosses_dbs.md)
- [A write token could list every tenant](any_token_lists_dbs.md)
- [Listings of a large audit ended a gateway](audit_listings_end_gateway.md)
- [The audit omitted a recent purge of an old delete](audit_omits_recent_purge.md)
- [The stored series of a backlog counted as new after a move](backfill_counted_new_after_move.md)
- [A backlog after a pause undid corrections](backlog_after_pause_undoes_correction.md)
- [A backlog's reads of older files let another region's new series pass the limit](backlog_frees_other_regions_series.md)
- [Backups from before the finalize keep a delete's expression in clear](backup_catalog_keeps_clear_expression.md)
- [A backup copies a masked page to where 0.5.0's backups need it in clear](backup_copies_masked_page_for_last_release.md)
- [A backup could not succeed beside constant purges](backup_fails_beside_purges.md)
- [A backup never ended](backup_never_ends.md)
- [A backup left out a region whose manifest was lost](backup_omits_region_without_manifest.md)
- [A backup took an older manifest for the newest](backup_takes_older_manifest.md)
- [A log node with a bad sector in a floors file never trimmed](bad_floor_sector_stops_trimming.md)
- [Seven bugs before the finalize from 0.6.0](before_the_finalize_from_0.6.0.md)
- [Open: fixes of the log that wait for the finalize](before_the_finalize_from_0.7.0.md)
- [`skerry bench` let its timestamps fall behind the clock](bench_timestamps_fall_behind.md)
- [A bucket expired with its first point](bucket_expires_before_its_points.md)
- [A node that was short of memory never purged](busy_node_never_purges.md)
- [Cached files could not be read without their volume](cached_files_unreadable_without_volume.md)
- [A gateway that was called down outlived all that knew the election](called_down_gateway_outlives_election.md)
- [Calm buffers kept a replay from its room](calm_buffers_block_replay.md)
- [`status/tsdb` lost metrics with long names](cardinality_low_for_long_names.md)
- [A matcher that was carried to every selector ended a gateway](carried_filter_ends_gateway.md)
- [Two changes of resolution hid two thirds of a sum](changed_resolution_loses_buckets.md)
- [The check for clashing names forgot after 16 sets of fields](clash_guard_forgets_early.md)
- [The check for clashing names refused points that clashed with nothing stored](clash_with_point_not_stored.md)
- [Clocks that went back uncovered leftovers, with no warning](clocks_set_back_show_leftovers.md)
- [A collector's ordinary batch of histograms got 413](collector_batch_passes_row_limit.md)
- [`--config` before the role gave a node a command's heap](config_before_role_gets_small_heap.md)
- [Completion offered no values for quoted label names](console_completion_cuts_label_names.md)
- [Completion deleted a neighbouring name or alternative](console_completion_eats_neighbour.md)
- [Completion kept the tail of the old value](console_completion_keeps_tail.md)
- [Completion after `=~` did not escape the value](console_completion_not_escaped.md)
- [The console counted stopped nodes as running](console_counts_stopped_nodes.md)
- [The console covered its token field, and cut off its Drain buttons](console_covers_controls.md)
- [The console dropped its problems when the gateway failed](console_drops_problems_without_gateway.md)
- ["Find a metric" appended to a finished query](console_finder_appends.md)
- ["Find a metric" appended to a query that ends in its grouping](console_finder_appends_after_by.md)
- [The console searched only the first 10,000 names](console_finder_misses_metrics.md)
- ["Find a metric" wiped an unfinished query](console_finder_wipes_query.md)
- [The graph showed infinities and NaN as missing data](console_hides_infinity_and_nan.md)
- [The console hid the warnings of an empty answer](console_hides_warnings.md)
- [A late answer to "Find a series" replaced a newer one](console_late_answer_names_wrong_region.md)
- [A long range said "0 series" with no reason](console_long_range_misses_points.md)
- [The console looked live while its gateway was silent](console_looks_live_without_gateway.md)
- [Rows swapped under a resting pointer](console_rows_swap_under_pointer.md)
- [The console said that an undrained node may be stopped](console_says_undrained_node_may_stop.md)
- [Failovers to a dead node were listed as under way](console_shows_moves_of_dead_nodes.md)
- [Regions without a leader showed their last write rates](console_shows_rates_of_dead_nodes.md)
- [A change of time zone moved a fixed start](console_zone_moves_fixed_start.md)
- [A cut between the controller and a log leader never healed](controller_cut_from_log_leader.md)
- [A controller that the store refused stayed active](controller_without_store_stays_active.md)
- [A copied cluster passed for the original, and pruned its backups](copied_cluster_prunes_originals_backups.md)
- [A copied log directory started beside its silent original](copied_log_starts_if_handshake_passes.md)
- [A copied pair hid a reading](copied_pair_hides_reading.md)
- [A delete that was purged during a copy was never applied](copy_misses_delete_purged_meanwhile.md)
- [A copy passed for the original while that pruned](copy_passes_while_original_prunes.md)
- [A copy pruned the original's backups](copy_prunes_backups_before_finalize.md)
- [`count_values` kept a label that its `without` names](count_values_keeps_dropped_label.md)
- [A log node in a crash loop was never replaced](crash_looping_log_node_stays.md)
- [A controller that was cut from its standby and the store stayed active](cut_controller_without_store_stays_active.md)
- [Two controllers that were cut from each other took turns](cut_controllers_take_turns.md)
- [A gateway that was cut from the controller served by replaced settings](cut_gateway_keeps_old_settings.md)
- [A storage node that was cut from the controller dropped a backfill](cut_storage_drops_backfill.md)
- [A half-written tokens file freed a confined token](cut_tokens_file_lifts_confinement.md)
- [Damage that a log node found as it started raised no alert](damage_at_start_raises_no_alert.md)
- [A damaged audit page let a restore bring erased points back](damaged_audit_page_revives_erased.md)
- [A backup copied a damaged audit page over the good one](damaged_audit_page_spoils_backups.md)
- [One bad bit in a claim stopped every backup](damaged_claim_stops_backups.md)
- [A damaged file made a node rewrite a later file without end](damaged_file_starts_endless_merges.md)
- [One damaged file stopped a region's merges and every purge](damaged_file_stops_merges.md)
- [A damaged manifest kept the gateways unready for five minutes](damaged_manifest_unreadies_gateways.md)
- [A damaged old file failed a rule over another series' buffered point](damaged_old_file_fails_fresh_reads.md)
- [One tag with a dash ended Prometheus' alerts](dashed_tag_ends_prometheus_alerts.md)
- [One db's listings of deletes shut out the others](db_listing_stalls_others.md)
- [A token of one db was shown other dbs' purged deletes](db_token_lists_others_deletes.md)
- [A tenant's delete showed in a neighbour's list](db_token_sees_neighbours_delete.md)
- [Two storage nodes that died together left harmless regions held](dead_follower_gets_region_held.md)
- [A delete just after the finalize was audited in clear](delete_after_finalize_audited_in_clear.md)
- [The audit kept in clear the expression of a delete from before the finalize](delete_before_finalize_audited_in_clear.md)
- [A delete before the finalize left part of a bucket](delete_before_finalize_leaves_bucket.md)
- [A delete missed the bucket that it cut](delete_misses_rolled_up_bucket.md)
- [A delete was refused as a late copy after a controller's clock was ahead](delete_refused_after_clock_step.md)
- [A delete that waits out a lease runs twice if the controller changes](delete_runs_twice_after_takeover.md)
- [A delete took another scrape for a twin](delete_takes_another_scrape_as_twin.md)
- [A delete took a lone event for a twin](delete_takes_lone_reading_as_twin.md)
- [A delete waited for the other regions of a split](delete_waits_for_split_sibling.md)
- [A deleted bucket's first point kept its labels](deleted_bucket_keeps_labels.md)
- [Deleting a correction uncovered the other replica's bad reading](deleted_correction_uncovers_twin.md)
- [Deleting the last rolled-up bucket uncovered a twin](deleted_last_bucket_uncovers_twin.md)
- [Look-ups named a series that had no points left](deleted_series_still_listed.md)
- [Listings failed after a delete in a series of long texts](deleted_text_fails_listings.md)
- [A delta that was resent across the finalize counted twice](delta_resent_across_finalize_doubles.md)
- [Deltas of round lengths replace each other](deltas_of_round_lengths_overwrite.md)
- [A deposed leader's late append put erased points back in the log's journals](deposed_leader_logs_erased_points.md)
- [A deposed leader reported a purge as done](deposed_leader_reports_purge_done.md)
- [A doubled slash made a full store look empty](doubled_slash_empties_listings.md)
- [A founder's drain returned after a split's put that failed but landed](drain_returns_beside_unanswered_split.md)
- [A drain returned while the node still led a region](drain_returns_while_caretaker_leads.md)
- [An empty log node's drain got no answer in a store outage that met the end of a split](drain_waits_for_finished_split.md)
- [A drain counted a sick node as a taker](drain_without_taker_hangs.md)
- [Two drains returned while a split was naming their nodes as founders](drained_founders_block_split.md)
- [A node that was drained and stopped looked crashed](drained_node_looks_crashed.md)
- [An order to drop an unknown child region stopped a storage node](drop_of_unknown_child_stops_node.md)
- [A topic that splits had dropped raised a critical alert for good](dropped_topic_alerts_for_good.md)
- [Dropped topics stopped log drains and repairs](dropped_topics_block_log_repairs.md)
- [Each retry of a flush waited a whole round of the refused regions](each_retry_waits_a_round.md)
- [A clock that was wrong at boot stopped a node for good](early_certificate_stops_node_for_good.md)
- [An edited export went back to its renamed series](edited_export_goes_back_to_old_name.md)
- [An edited export of unflushed writes went back to its renamed series](edited_unflushed_export_goes_back.md)
- [A listing that a replacement overtakes loses the settings](empty_listing_drops_settings.md)
- [`backup --keep` deletes what another run's backup needs](empty_listing_prunes_other_backup.md)
- [An empty page closed a flooded region to its light senders](empty_page_closes_region.md)
- [One remote write of 1.5 MB left all large writes unanswered](empty_series_hold_large_parser.md)
- [An erased label stayed in a file that was cut within its keys](erased_label_survives_in_cut_file.md)
- [What an interrupted backup had copied stayed for good](erased_points_stay_in_backup_target.md)
- [Erased points stayed in a target's `.staging`](erased_points_stay_in_target_staging.md)
- [One cluster's erasure displaced another's with the same id](erasures_of_two_clusters_share_ids.md)
- [Escaped names were escaped again](escaped_names_doubled_or_hidden.md)
- [A name beside its escaped form failed Prometheus 2's rule](escaped_twin_fails_prometheus_rule.md)
- [Certificates expired unseen, and renewing them stopped writes](expired_certificates_unseen.md)
- [Times whose rollups had expired stayed closed](expired_rollup_time_never_reopens.md)
- [An export failed in a folder that could not be listed, and with a long name](export_fails_in_write_only_folder.md)
- [A finished export was empty after a loss of power](export_file_not_synced.md)
- [A slow export held up a purge](export_holds_up_purge.md)
- [`import` refused its own export of early 1970, long names or many labels](export_not_importable.md)
- [An export left out what an unreadable sector held, and exited with 0](export_silent_on_unreadable_sector.md)
- [An export through a link made a private file readable](export_through_link_widens_mode.md)
- [A copy through a gateway of 0.4.0 was not exact](export_through_old_gateway_not_exact.md)
- [`export -o /dev/stdout >> file` emptied the file](export_to_descriptor_truncates.md)
- [`export -o /dev/stdout` wrote its report into the data](export_to_dev_stdout_is_garbled.md)
- [From a folder that cannot be listed, an export or a backup went under /tmp](export_vanishes_from_write_only_folder.md)
- [An export waited too long for a silent store](export_waits_on_silent_store.md)
- [A query with several `extra_filters[]` showed half of a batch](extra_filters_two_snapshots.md)
- [Failed credentials were not counted as failures of the store](failed_credentials_not_counted.md)
- [A failed index left a file of runs that no purge deleted](failed_index_leaves_erased_runs.md)
- [A failed `init` left its retention to the next](failed_init_leaves_retention.md)
- [One failed read let old rows pass the limit on new series during the next](failed_read_frees_old_rows.md)
- [A recovery that failed left labels which no purge removed](failed_recovery_keeps_erased_labels.md)
- [A failover after a purge broke a slow export](failover_after_purge_breaks_export.md)
- [A failover failed large listings and spilled queries](failover_fails_series_and_spilled_reads.md)
- [A failover lifted the limit on new series](failover_lifts_series_limit.md)
- [A `--failure-timeout` over 6 s had no effect](failure_timeout_capped_at_six_seconds.md)
- [Open: a short query of a fast pair fails within 32 minutes of a correction](fast_pair_fails_query_beside_correction.md)
- [A short query of a fast pair failed beside what 0.5.0 had stored](fast_pair_fails_query_in_upgrade.md)
- [A short query of a fast pair was refused](fast_pair_fails_short_query.md)
- [Sixteen faults of 0.7.0's manual and deployment files](faults_of_the_manual_in_0.7.0.md)
- [A finalize ended a new node that was just starting](finalize_fences_starting_node.md)
- [A first flush's table passed for a lost manifest](first_flush_table_taken_for_lost_manifest.md)
- [A first flush was taken for a lost manifest](first_flush_taken_for_lost_manifest.md)
- [Old rows passed the limit on new series if a leader was asked about them first](first_old_rows_pass_series_limit.md)
- [The read that ended a handshake was not counted](first_read_not_counted.md)
- [At the limit on new series, a known series was refused as new](first_spelling_refused_as_new.md)
- [A topic's hand-over was reported as an outage](first_split_reported_as_outage.md)
- [A cluster's first split was reported as an outage](first_split_shown_as_outage.md)
- [A flag turned off the switch that the settings had turned on](flag_inverts_setting.md)
- [A node that came and went stopped a new controller's failovers](flapping_node_stops_failover.md)
- [After a failover, calm regions' reads waited for a flood's flushes](flood_failover_holds_other_reads.md)
- [Each change of leader restarted a region's flush age](flush_age_moves.md)
- [The notes of flushes took all of a controller's blocking threads](flush_notes_starve_controller.md)
- [A storm of small flushes starved a refused region](flush_storm_starves_replay.md)
- [A flush wrote a file that no query could open](flushed_file_too_big_to_open.md)
- [In the simulator, a follower's read meets a deleted file](follower_read_outlives_short_deletion_delay.md)
- [A follower without its store fails reads](follower_without_store_fails_reads.md)
- [Followers without tables stopped unseen](followers_without_tables_stop_unseen.md)
- [`force-recovery --all-topics` left out a demoted survivor](force_all_topics_drops_survivor.md)
- [`force-recovery` ran out of heap on a large table](force_recovery_out_of_heap.md)
- [Open: before the finalize, a forced recovery can take another history's manifest](forced_recovery_before_finalize_takes_other_manifest.md)
- [Entries written just after the finalize could not be read past a lost one](forced_recovery_drops_entries_after_finalize.md)
- [A forced recovery dropped all that followed damage in the newest journal file](forced_recovery_drops_journal_tail.md)
- [One lost entry cost a region all its unflushed writes](forced_recovery_drops_sound_entries.md)
- [A forced recovery drops a topic that began behind damage](forced_recovery_drops_topic_behind_damage.md)
- [A lost manifest of a delete cost the writes after that delete](forced_recovery_drops_writes_after_delete.md)
- [An entry behind one disk's damage did not fill the gap in another's log](forced_recovery_ignores_remnant_for_gap.md)
- [A region stayed unreadable after a forced recovery if its survivor lacked an entry](forced_recovery_leaves_region_unreadable.md)
- [A forced recovery lost more than the damaged entry](forced_recovery_loses_sound_neighbours.md)
- [A forced recovery replayed one history's entries over another's manifest](forced_recovery_replays_other_history.md)
- [A forced recovery replayed another history's entry after a finished delete](forced_recovery_shows_deleted_point.md)
- [A forced recovery put a point in another series](forced_recovery_swaps_series.md)
- [Open: a forced recovery takes a lower epoch's manifest for one of its own history](forced_recovery_takes_lower_epochs_manifest.md)
- [Another file's block in `floors-0` ended a log node](foreign_floors_file_stops_log_node.md)
- [A change did not wait for a gateway that had been forgotten](forgotten_gateway_misses_change.md)
- [A forgotten node of an earlier release rejoined a finalized cluster](forgotten_old_node_rejoins.md)
- [A forgotten spelling was overwritten](forgotten_spelling_is_overwritten.md)
- [A form ended at its first `#`](form_cut_at_hash.md)
- [format_query gave an info call that did not parse](format_query_breaks_info.md)
- [A delete does not wait for a follower of an earlier controller](former_follower_shows_deleted_points.md)
- [A delete by a label that 0.6.0 had ended took both replicas](former_label_delete_takes_both.md)
- [A founder that died just before a split blocked it for good](founder_dies_before_new_topic.md)
- [A founder that died while a topic's birth was being stored stopped it for good](founder_dies_during_birth.md)
- [A mistaken start took a founding log node's id for good](founder_id_taken_for_good.md)
- [Long field names escaped flow control, and ended a gateway](frame_of_long_names.md)
- [Frequent resets made a gappy pair's increase time out](frequent_resets_slow_gappy_pair.md)
- [A copy made since the latest backup pruned the original's backups](fresh_copy_prunes_originals_backups.md)
- [A gateway with full caches died of a burst](full_caches_end_gateway.md)
- [Two full followers stopped a topic](full_followers_stop_topic.md)
- [Admitted writes ended in doubt though the log had room for them](full_leader_keeps_admitted_writes.md)
- [A full learner was promoted beside a spare with room](full_learner_is_promoted.md)
- [A large log disk that other files filled stayed full](full_log_disk_stays_full.md)
- [A large region renamed a series that clashed with none](full_region_renames_by_name.md)
- [A replica was rebuilt on a full spare for ever](full_spare_blocks_rebuild.md)
- [A gateway's budgets added up to more than its heap](gateway_budgets_exceed_heap.md)
- [A count that was stored by a clock ahead did not lapse](gateway_clock_freezes_stored_usage.md)
- [A gateway that missed the end of an upgrade counted a pair twice](gateway_misses_finalize_counts_pair_twice.md)
- [A gateway testified before it had read its file](gateway_testifies_before_reading.md)
- [Gateways overshot the log's reserve](gateways_overshoot_log_reserve.md)
- [Two gateways ended each other's rule for a renamed bucket](gateways_overtake_each_others_rule.md)
- [Labels that a join copied ended the gateway](group_left_labels_fill_gateway.md)
- [A cached panel that had grown got 503](grown_cached_panel_fails.md)
- [A gzip body of empty members held up other large writes](gzip_empty_members_hold_parser.md)
- [A damaged gzip member was judged by a later one's trailer](gzip_fast_path_drops_members.md)
- [Damage between gzip members dropped the rest behind a success](gzip_tail_silently_dropped.md)
- [A write whose client shut its sending side was dropped](half_closed_write_is_dropped.md)
- [A gateway that missed a finalize deleted another spelling](half_finalize_delete_takes_spelling.md)
- [A half-written file of authorities was taken](half_written_authorities_are_reloaded.md)
- [A harmless field with colons had its line refused](harmless_field_refuses_line.md)
- [A topic stayed in two zones after a link had healed](healed_link_leaves_topic_in_two_zones.md)
- [A controller blamed a healthy machine as its own cut healed](healing_cut_blames_machine.md)
- [Harmless regions stayed held after a change of controller](held_for_good_after_controller_restart.md)
- [A held region filled the log's disks](held_region_fills_log.md)
- [A delete took a sample for the twin of a hidden leftover](hidden_leftover_voids_backfill.md)
- [A high correction made `increase` skip a pair's sample](high_correction_skips_sample.md)
- [A client of HTTP/1.0 got chunk sizes among its rows](http10_client_gets_chunks.md)
- [Pipelining over HTTP/1.0 cuts an export's end](http10_pipelining_cuts_export.md)
- [Alerts ended when one Alertmanager froze](hung_alertmanager_resolves_alerts.md)
- [One hung cache disk stopped all writes](hung_cache_disk_stops_writes.md)
- [A credential process that hung stopped a flush for good](hung_credential_process_stops_flushes.md)
- [A log node whose disk hung kept its vote](hung_disk_keeps_its_vote.md)
- [A hung link to the store stopped a log node's trimming](hung_store_link_stops_trimming.md)
- [A controller with a storage node's id stranded that node's regions](id_of_another_role_strands_regions.md)
- [Idle topics refused the latest disks after a start on old ones](idle_topic_blocked_without_a_write.md)
- [An idle topic on other log nodes went on from old disks](idle_topic_on_other_log_nodes.md)
- [An idle topic stopped waiting for the topic that would have exposed its old disks](idle_topic_outwaits_its_neighbour.md)
- [An idle topic went on from old disks if one node of the busy topic was late](idle_topic_passes_one_late_node.md)
- [`import` let an earlier line win](import_lets_earlier_line_win.md)
- [`import` named only some of the lines that it left out](import_names_only_some_lines.md)
- [An import of unflushed writes swapped two spellings' names](import_of_unflushed_swaps_names.md)
- [An import renamed a live sender](import_renames_upgraded_sender.md)
- [An import lost corrections of a pair](import_reorders_pair_and_correction.md)
- [An import turned NaNs into stale markers](import_turns_nan_run_into_markers.md)
- [A restored pair's twin outlived a delete](imported_pair_twin_uncovered.md)
- [A second spelling took over an imported series](imported_series_has_no_spelling.md)
- [An InfluxDB delete spared points in their grace](influx_delete_misses_points_in_grace.md)
- [An InfluxDB delete took a series of another spelling that began meanwhile](influx_delete_races_new_spelling.md)
- [An InfluxDB delete took series of another measurement](influx_delete_takes_other_spelling.md)
- [An InfluxDB delete took a spelling that it could not see](influx_delete_takes_unseen_spelling.md)
- [info took its labels from the wrong time](info_reads_labels_at_wrong_time.md)
- [A controller that took over beside large deletes answered nothing for minutes](inherited_deletes_stall_controller.md)
- [Open: a region that is held by mistake can be unreadable for 20 s](innocent_region_held_for_twenty_seconds.md)
- [A few large instant queries broke off an export that was read steadily](instant_queries_break_export.md)
- [InfluxDB's Java client for 1.x resent a batch with one bad point at every flush](java_client_repeats_partial_write.md)
- [A join missed partners from before the replica label](join_across_replica_label_misses_partners.md)
- [A join with many short-lived partners held a scan's thread](join_with_churn_holds_scan_thread.md)
- [`--keep` deleted another store's files](keep_deletes_store_under_backup_folder.md)
- [A prune failed a backup that overlapped it](keep_fails_overlapping_backup.md)
- [The audit kept a delete's regular expression in clear](known_audit_reveals_erased_value.md)
- [A backup kept a rotted copy without reading it](known_backup_keeps_damaged_copy.md)
- [A restart lost both copies when senders were ahead of the clock](known_both_copies_lost_slow_clock.md)
- [A store outage and a restart lost both copies](known_both_copies_lost_store_outage.md)
- [A copy's log directory passed after 16 starts](known_copys_directory_after_16_starts.md)
- [A delete that was held up on the network followed its repeat](known_delete_overtakes_its_repeat.md)
- [A delete waited for a region that could not hold its series](known_delete_waits_for_unrelated_region.md)
- [A delete that waited in a paused gateway took later writes](known_delete_waits_in_paused_gateway.md)
- [One entry lost everywhere kept a region's flushed points unreadable](known_entry_damaged_on_all_replicas.md)
- [SIGTERM to a storage node broke exports](known_export_breaks_on_sigterm.md)
- [A follower that was cut from the log's leader showed deleted points](known_follower_shows_deleted_points.md)
- [A node without tokens served a foreign `Host`](known_foreign_host_header.md)
- [Two full log disks and a restart waited for an operator](known_full_log_disks_and_restart.md)
- [A held region soon refused every write that touched it](known_held_region_stops_writes.md)
- [An idle topic went on from disks that another had shown to be old](known_idle_topic_serves_from_old_disks.md)
- [A late upload made the restore of a sound store fail](known_late_manifest_fails_restore.md)
- [A restart soon after another log node's death waited for the dead one](known_log_restart_soon_after_death.md)
- [A longer retention showed leftovers as if they were whole](known_longer_retention_shows_gaps.md)
- [Two InfluxDB series with one joined name overwrite each other](known_measurement_and_field_clash.md)
- [A takeover counted one scrape twice](known_pair_counted_twice_at_takeover.md)
- [A pair was counted twice while gateways were cut apart](known_pair_counted_twice_gateways_cut.md)
- [A restore that could not read the old store brought erased points back](known_restore_brings_back_erased.md)
- [A restart of all gateways renewed the limit on new series](known_series_limit_renewed_by_restart.md)
- [A late witness did not stop a topic that had been rolled back](known_short_rollback_paused_writer.md)
- [A short rollback went unseen though the gateway knew](known_short_rollback_restarted_writer.md)
- [A silence of under 2 minutes was never filled](known_standby_backlog_for_short_hole.md)
- [A gateway's restart dropped a standby's samples](known_standby_lost_by_gateway_restart.md)
- [Any delete dropped a standby's samples](known_standby_lost_by_unrelated_delete.md)
- [One cut link to a log leader stopped every shuffled write](known_storage_cut_from_log_leader.md)
- [One cut link to a storage node stopped a gateway, which stayed ready](known_storage_cut_from_one_gateway.md)
- [PromQL was refused for text that it would skip](known_strings_fail_promql.md)
- [A gateway whose clocks stood still undid a correction](known_suspended_gateway_undoes_correction.md)
- [Two pairs were taken for one](known_two_pairs_taken_for_one.md)
- [A long name in `label_replace` ended the gateway](label_replace_name_kills_gateway.md)
- [`label_replace` read names otherwise than Prometheus](label_replace_names_differ.md)
- [`/labels` listed `__name__` after every series was deleted](labels_lists_name_after_delete.md)
- [A replica's backlog undid a correction](lagging_replica_undoes_correction.md)
- [A large entry was sent again while it was still on the wire](large_append_sent_many_times.md)
- [vmctl's batch got 413 when it all went to one region](large_batch_for_one_region_refused.md)
- [Large bodies starved each other](large_bodies_starve_each_other.md)
- [A large pipelined write outlasted a pause](large_pipelined_in_pause_undoes_correction.md)
- [A short query with a huge plan ended its gateway](large_plan_kills_gateway.md)
- [One large plan made all other reads fail](large_plan_stops_all_reads.md)
- [One large request made its topic elect leaders without end](large_write_stops_topic.md)
- [Many large requests at once ended the log nodes](large_writes_kill_log_nodes.md)
- [Large writes ended log nodes with a small heap](large_writes_kill_small_log_heap.md)
- [0.5.0 restored a backup that it cannot read](last_release_restores_pairs.md)
- [A delete that was held up in its handshake took later writes](late_delete_takes_later_writes.md)
- [A delete that was held up behind a SYN cookie took later writes](late_delete_under_syn_cookies.md)
- [A region that killed its leaders late hid behind one that failed over with it](late_killer_hides_behind_neighbour.md)
- [A region whose leaders died over 5 s after its replay was never held](late_killer_region_never_held.md)
- [A pair's delayed marker hid newer points](late_pair_marker_leaves_cache_stale.md)
- [An upload that timed out outlived a purge](late_put_outlives_purge.md)
- [An upload that timed out outlived a purge and a restart](late_put_outlives_purge_and_restart.md)
- [A late replica replaced corrections that had its value](late_replica_delete_takes_corrections.md)
- [A restore's late DELETE took a file of the new cluster](late_restore_delete_takes_new_file.md)
- [Late writes made a cached join time out](late_writes_break_cached_join.md)
- [Two latest log disks were set aside for one old one](latest_disks_set_aside_for_old_one.md)
- [A selector in Latin-1 deleted the series that it was to spare](latin1_selector_deletes_spared_series.md)
- [One line from the JVM made the launcher exit with 0](launcher_exits_0_on_jvm_output.md)
- [A light writer was refused with a flood from its address](light_writer_waits_with_flood.md)
- [A JSON line could make replicas of different jobs](line_names_job_as_replica.md)
- [Further spellings of a known series did not count as new series](line_spellings_pass_series_limit.md)
- [Listing series with long names ended a gateway](listing_long_names_ends_gateway.md)
- [An OTLP series was forgotten while it was written, and then renamed](live_spelling_loses_its_name.md)
- [A drain onto a full spare neither ended nor said why](log_drain_onto_full_spare_hangs.md)
- [A log drain returned before the removal was stored](log_drain_returns_early.md)
- [Up to half of a lone sender's samples were hidden after an upgrade](lone_replica_hidden_behind_balancer.md)
- [A long history could not be read](long_history_unreadable.md)
- [Two series with long labels made their file unreadable](long_labels_spoil_file.md)
- [Long labels made a file of rollups unreadable](long_labels_spoil_rollups.md)
- [A very long value of a partition label got 500](long_partition_value_gets_500.md)
- [Prometheus 3 counted a long series twice](long_series_doubled_by_remote_read.md)
- [A longer period made a rule forget its rollups](longer_period_forgets_rollups.md)
- [Look-ups rounded `start` up, past points](lookup_start_rounded_up.md)
- [A storage node that was slow only towards the log was never set aside](lossy_link_to_log_never_set_aside.md)
- [A lost page of the audit was forgotten](lost_audit_page_forgotten.md)
- [A target that had lost an audit page passed `--verify`](lost_audit_page_passes_verify.md)
- [A splitting region with a lost entry stayed unreadable](lost_entry_in_splitting_region.md)
- [A lost entry took the later rows of a series that it named](lost_entry_takes_its_series.md)
- [A manifest that was lost just after its flush went unnoticed](lost_manifest_unnoticed.md)
- [One lost table stopped a region](lost_table_stops_region.md)
- [No critical alert fired when all replicas of a topic were down](lost_topic_raises_no_alert.md)
- [Alerts ended when one vmalert died](lost_vmalert_resolves_alerts.md)
- [Low log disks stopped the failover that would have freed them](low_disks_stop_the_controller.md)
- [A sender with many names stalled storage nodes for 20 s](many_names_stall_storage.md)
- [Nine shortenings in one grace made retention forget what it had dropped](many_rules_then_longer_retention_shows_gaps.md)
- [After a purge, a removed rule refused another customer's delete](masked_rule_refuses_others_delete.md)
- [The fivefold wait for a mass silence ended at 6 s, or at one failure timeout](mass_silence_ends_at_one_timeout.md)
- [The wait in a mass silence ended once a third of the nodes were back](mass_silence_ends_with_first_back.md)
- [`restore --match` applied the receiver's erasures from before the backup](match_restore_applies_older_erasure.md)
- [`restore --match` applied the receiver's plain deletes](match_restore_applies_receivers_delete.md)
- [A restore doubled daily polls](match_restore_doubles_rare_polls.md)
- [A restore doubled series from before the replica label](match_restore_doubles_series_older_than_label.md)
- [The new `restore --match` failed on a gateway of 0.7.0](match_restore_fails_on_old_gateway.md)
- [A restore did not name a delete that it undid](match_restore_hides_undone_delete.md)
- [A restore from an old backup ignored a matcher on the replica](match_restore_ignores_replica_matcher_on_old_backup.md)
- [A restore left a bad value in a replica's gap](match_restore_keeps_bad_value_in_gap.md)
- [One replica matcher made a whole restore give copies](match_restore_mixed_selectors.md)
- [`restore --match` put one spelling's history into the other's series](match_restore_mixes_spellings.md)
- [`restore --match` left out the bucket that the cutoff cut](match_restore_omits_cut_bucket.md)
- [`restore --match` left out points in their grace](match_restore_omits_points_in_grace.md)
- [A gateway of 0.7.0 refused every restore](match_restore_refused_by_old_gateway.md)
- [`restore --match` reported deletes that it had not undone](match_restore_reports_unrelated_deletes_undone.md)
- [A restore undid a delete by replica, unseen and for good](match_restore_silent_on_replica_delete.md)
- [A merge of log files made all topics flush at once](merge_gives_all_topics_turns.md)
- [A region that always had a merge due never purged](merges_starve_purge.md)
- [A second spelling took over a series whose files were missing](missing_file_frees_its_names.md)
- [A locale that was not installed garbled selectors](missing_locale_garbles_selectors.md)
- [The manual's monthly bills lost the energy of a gap](monthly_bills_lose_energy_in_gap.md)
- [Short queries with monthly steps ended a gateway](monthly_steps_end_gateway.md)
- [A month's last bucket showed as two](months_last_bucket_is_split.md)
- [A move was declined beside quick flushes](move_declined_beside_quick_flushes.md)
- [A move left a region's follower in its leader's zone](move_leaves_follower_in_leaders_zone.md)
- [A move stopped writes for 22 s at a gateway that was cut off from the log](move_stalls_gateway_cut_from_log.md)
- [`restore --match` brought erased points back into a moved cluster](moved_cluster_restores_erased_by_clock.md)
- [A moved delta escaped exports, deletes and corrections](moved_delta_escapes_its_time.md)
- [Moves stopped a token that had a limit on new series](moves_stop_limited_token.md)
- [InfluxDB's Java client resent a partial write if it asked for MessagePack](msgpack_client_repeats_partial_write.md)
- [A look-up listed the marks of replicas](nameless_label_lists_marks.md)
- [An authority's namesake hid its expiry](namesake_authority_hides_expiry.md)
- [A new certificate authority stopped writes, with no cause shown](new_authority_stops_writes.md)
- [The first backup after the finalize spoilt the older ones for 0.5.0](new_backup_spoils_audit_for_last_release.md)
- [`up` and `init` formatted a store of backups](new_cluster_overwrites_backups.md)
- [A new controller answered 404 to the move of a split's child](new_controller_denies_split_region.md)
- [A late node's regions did not go back if the controller restarted first](new_controller_forgets_homes.md)
- [A follower that had just restarted showed deleted points](new_follower_shows_deleted_points.md)
- [An expression that only the new engine takes stopped a node that was rolled back](new_regex_breaks_rollback.md)
- [OTLP spellings made any number of series under a limit](new_spellings_pass_series_limit.md)
- [A gateway out of descriptors takes a pause's backlog for new](no_descriptors_undo_correction.md)
- [A node that a gateway of 0.5.0 had forgotten ran on after the finalize](node_forgotten_by_old_gateway_outlives_finalize.md)
- [Under nohup a revoked token went on working](nohup_keeps_revoked_token.md)
- [A token outside ASCII got 401 as Bearer or Token](non_ascii_token_gets_401.md)
- [0.6.0 misread a restored erasure by replica](old_backup_with_replica_erasure_misread_after_rollback.md)
- [A delete's id was forgotten within a minute](old_delete_id_runs_again.md)
- [A disk from before a forced recovery replaced later writes](old_disk_after_forced_recovery.md)
- [The last release's force-recovery had flushed files deleted](old_force_recovery_deletes_flushed_files.md)
- [A disk of a history that parted over 64 terms ago replaced writes](old_fork_replaces_writes.md)
- [A gateway of 0.7.0 charged a backlog of known series](old_gateway_charges_doubtful_backlog.md)
- [Open: beside a new gateway, an old one answers a standby's write with one 504](old_gateway_fails_standby_beside_new.md)
- [An old namesake held up `upgrade --finalize`](old_namesake_blocks_finalize.md)
- [An old node that started as it was forgotten was missed by `upgrade --finalize`](old_node_starts_as_it_is_forgotten.md)
- [An old recovery gave up later writes](old_recovery_gives_up_later_writes.md)
- [A cluster that 0.4.0 restored kept a purged delete's points](old_restore_keeps_missed_delete.md)
- [One old row and one unreadable file stopped a sender's live series](old_row_and_bad_file_block_known_series.md)
- [Old rows passed the limit on new series while the store was slow](old_rows_pass_series_limit.md)
- [Voids of 0.6.0 kept an erased series' labels](old_voids_outlive_purge.md)
- [One lost entry cost all later rows](one_lost_entry_drops_all_later_rows.md)
- [One missing file cost a restored region all its others](one_missing_file_drops_restored_region.md)
- [One short key among long ones failed scans](one_short_key_fails_scans.md)
- [One region that could not open kept every gateway unready](one_unopened_region_unreadies_gateways.md)
- [One line from another db took a tenant's series out of its sums](other_db_renames_metric.md)
- [One line from another db stalled a tenant's rules](other_dbs_spelling_stalls_reads.md)
- [Another metric's rule kept rolled-up times closed](other_metrics_rule_keeps_times_closed.md)
- [Open: one point of another protocol lets all spellings of a series pass the limit](other_protocol_frees_spellings.md)
- [One site's pending deletes made another's reads time out](other_regions_deletes_slow_reads.md)
- [Eight OTLP requests of 8 KB ended a gateway](otlp_attribute_kills_gateway.md)
- [The check for clashing names dropped a whole histogram](otlp_clash_drops_whole_histogram.md)
- [Two OTLP spellings in one request were no longer reported](otlp_clash_in_request_unreported.md)
- [An OTLP histogram without its last bucket was dropped](otlp_histogram_without_last_bucket.md)
- [Huge OTLP attributes that differed shared a series](otlp_huge_attributes_share_series.md)
- [One odd attribute refused a whole OTLP request in JSON](otlp_json_one_attribute_refuses_all.md)
- [`partialSuccess` counted each bucket of a histogram](otlp_miscounts_rejected_histograms.md)
- [A sender's own `target_info` was left out under a 200](otlp_own_target_info_not_counted.md)
- [An OTLP histogram that retention rejected kept its count and sum](otlp_rejected_histogram_keeps_count.md)
- [A replaced OTLP histogram counted once for each of its series](otlp_replaced_histogram_miscounted.md)
- [An OTLP sender that became an HA pair was renamed](otlp_replica_label_renames_series.md)
- [In one OTLP request, a replica's sample replaced its later correction](otlp_request_orders_copies_by_first_mention.md)
- [An OTLP sender that changed only a spelling was renamed for good](otlp_sender_upgrade_renames_series.md)
- [OTLP answered 200 when a limit had left out every point](otlp_success_with_nothing_stored.md)
- [Two exports to one name garbled the file](overlapping_exports_garble_file.md)
- [Writes that overload refused were not counted](overload_503s_not_counted.md)
- [A list of overwritten points killed a storage node](overwritten_list_kills_node.md)
- [A restore from a cluster's own store took an older manifest for the newest](own_store_restore_takes_older_manifest.md)
- [Open: a backlog before the finalize counts twice beside what 0.5.0 had stored](pair_backlog_counted_twice_before_finalize.md)
- [A gauge's blip hid two minutes of the other replica](pair_blip_hides_other_replica.md)
- [A claim hid a correction](pair_claim_hides_correction.md)
- [Corrections of a pair's points hid the points between them](pair_correction_hides_neighbours.md)
- [A correction hid another scrape](pair_correction_hides_other_scrape.md)
- [A pair's correction of an unmarked point never showed](pair_correction_never_shows.md)
- [Open: a pair counts too often behind a balancer over gateways of both releases](pair_counted_twice_behind_balancer.md)
- [Open: a pair is counted twice while gateways of both releases run](pair_counted_twice_by_old_gateway.md)
- [A pair was counted twice until an upgrade was finalized](pair_counted_twice_in_upgrade.md)
- [Open: replicas that poll over 38 hours apart are counted twice](pair_days_apart_counted_twice.md)
- [A dead replica's last sample hid the survivor's stale marker](pair_death_hides_stale_marker.md)
- [The second replica's last sample could stay hidden for good](pair_delete_hides_point_before.md)
- [A delete uncovered a pair's stale marker](pair_delete_uncovers_marker.md)
- [Deleting a pair's sample uncovered its twin](pair_delete_uncovers_twin.md)
- [One replica's failed scrape reset an alert in Prometheus](pair_failed_scrape_resets_prometheus_alert.md)
- [A counter that seldom rises faked a reset in a pair](pair_fakes_reset_within_skew.md)
- [A sample half an hour away hid a stale marker](pair_far_sample_hides_stale_marker.md)
- [Open: two samples of a gauge can be hidden at a change of replica](pair_hides_gauge_dip.md)
- [One late scrape made a pair count a scrape twice](pair_late_scrape_counted_twice.md)
- [A late scrape counted twice](pair_late_scrape_doubles.md)
- [A short export of a pair's long texts lost a sample](pair_long_text_depends_on_range.md)
- [A takeover lost the series whose timestamps lag](pair_loses_lagging_series.md)
- [A pair's margin could end among deleted points](pair_margin_ends_in_deleted_points.md)
- [A pair with over 1,024 devices was counted twice](pair_of_many_devices_stored_twice.md)
- [A real reset beside a change of replica counted twice](pair_real_reset_counts_twice.md)
- [Open: before the finalize, one replica's sample replaces the other's of the same time](pair_same_time_overwrites_before_finalize.md)
- [A short read of a pair showed a sample that a long one hid](pair_short_read_misses_corrections.md)
- [A silence inside one batch was never filled](pair_silence_within_batch.md)
- [Skew of over two intervals faked a counter's reset](pair_skew_fakes_reset.md)
- [Skew lowered an increase across a reset in a gap](pair_skew_lowers_increase.md)
- [Skew made one reset count twice](pair_skewed_reset_counts_twice.md)
- [Replicas that cut their batches differently lost a series](pair_split_by_batch_labels.md)
- [A stale marker at the finalize ended a series that the other replica went on with](pair_stale_marker_at_finalize.md)
- [A deleted reading came back from the other replica](pair_twin_uncovered.md)
- [A purge left the labels of a pair that had no point](pair_void_outlives_purge.md)
- [Writes on their way together each paid for the same new series](parallel_writes_count_series_again.md)
- [A sound log disk that failed to open once counted as empty](passing_disk_error_counts_as_empty.md)
- [Read errors that passed made every log node delete its log](passing_read_errors_destroy_log.md)
- [A paused gateway refused a token that was under its limit](paused_gateway_refuses_token_under_limit.md)
- [A log node that was paused during a write was set aside for a slow disk](paused_log_node_taken_for_slow_disk.md)
- [Listings of many files failed while a delete awaited its purge](pending_delete_fails_listings.md)
- [Pending deletes filled a storage node's heap](pending_deletes_exhaust_heap.md)
- [As PID 1, a node ignored an early SIGTERM](pid1_ignores_early_sigterm.md)
- [A node dropped settings that came through a pipe](piped_config_is_dropped.md)
- [A write that was pipelined in a paused gateway undid its correction](pipelined_in_pause_undoes_correction.md)
- [A pipelined write undid its correction](pipelined_write_undoes_correction.md)
- [Pipelined requests could stop a gateway for good](pipelines_exhaust_network_memory.md)
- [Founders that died between the placing and the opening of a split's children stopped flushes](placed_children_stop_flushes.md)
- [Rare queries had other answers than in Prometheus](promql_corners_differ.md)
- [After a rollback to 0.4.0, purges waited for good](purge_hangs_after_rollback.md)
- [Not a bug: a purge leaves 8 bits of a second spelling's key](purge_keeps_eight_bits_of_key.md)
- [A purge left a hash of an erased series](purge_keeps_spelling_hash.md)
- [A purge left a broken upload in a directory store](purge_leaves_broken_upload.md)
- [A removed rule's labels outlived a purge](purge_leaves_labels.md)
- [A purge made reads of older time a hundred times slower](purge_makes_old_reads_time_out.md)
- [A purge missed the logs set aside, on a node that was rolled back](purge_misses_aside_after_rollback.md)
- [A purge misses a remnant on a node that was rolled back](purge_misses_remnant_after_rollback.md)
- [A purge did not wait for the old version of a page that was masked](purge_overlooks_old_audit_version.md)
- [A purge passed over a node that returned before an upgrade was finalized](purge_passes_over_returning_node.md)
- [Dozens of masked rules still make reads of older time fail](purge_slows_reads_by_many_rules.md)
- [A purge waited after an unrelated split](purge_stalls_after_unrelated_split.md)
- [A purge that forgot a rule uncovered the leftovers of every series](purge_uncovers_other_series_leftovers.md)
- [`--purge` hung on a log node that was up but not ready](purge_waits_for_unready_log_node.md)
- [An erased label stayed in the current manifest](purged_label_stays_in_manifest.md)
- [A power loss brought wiped files back](purged_points_return_after_power_loss.md)
- [Purges failed a slow backup](purges_fail_slow_backup.md)
- [A stream of purges never let one end](purges_starve_each_other.md)
- [A quantile beside an infinity was NaN](quantile_beside_infinity_is_nan.md)
- [Quarter hours outlived their retention](quarter_hours_outlive_raw_retention.md)
- [The wait for a place used up a read's minute, and old rows passed the limit](queued_read_frees_old_rows.md)
- [An extra report hid a missed reading](quick_next_sample_hides_fill.md)
- [A second restart in a replica's gap passed for skew](quick_restarts_in_gap_lose_reset.md)
- [A range query listed one series twice](range_query_lists_series_twice.md)
- [A pair whose polls were over 32 minutes apart was counted twice](rare_pair_counted_twice.md)
- [A backup from before a rollup restored only part of a deleted bucket](raw_backup_restores_part_of_bucket.md)
- [A gateway got ready without a route that the others had](ready_gateway_lacks_followers.md)
- [A log node that was rebuilt from large entries ran out of heap](rebuild_exhausts_log_heap.md)
- [A recovery's plan hid a lost table](recovery_plan_hides_lost_table.md)
- [An `init` that was refused changed the cluster](refused_init_changes_cluster.md)
- [Refused starts of 0.5.0 locked a node out of its own directory](refused_old_release_locks_out_disks.md)
- [Refused regions delayed a healthy region's flush](refused_regions_delay_rested_flush.md)
- [Refused writes kept a replica elected](refused_write_elects_replica.md)
- [A write that got 503 paid for its series](refused_write_spends_series_limit.md)
- [`^` held after any character outside ASCII](regex_anchor_after_non_ascii.md)
- [An expression kept a gateway's thread for good](regex_fold_spins_forever.md)
- [One regular expression ended every storage node](regex_kills_storage_nodes.md)
- [Classes and case folding missed newer letters](regex_misses_newer_letters.md)
- [Alternatives took each other's case](regex_mixed_case_alternatives.md)
- [A query with `.{1,1000}` was never answered](regex_repeat_never_answered.md)
- [Costly expressions held up reads of one series](regex_scan_blocks_glances.md)
- [One request's expressions filled a storage node's heap](regex_selectors_fill_heap.md)
- [A reload ended a local cluster that was starting](reload_ends_starting_up.md)
- [A reload ended a node that was starting](reload_kills_starting_node.md)
- [A reloaded token's first loss raised no alert](reloaded_token_misses_first_alert.md)
- [A reminder ran a finished scan again](reminder_runs_scan_again.md)
- [A remnant filled no gap if the region had a new leader that had written nothing](remnant_unused_after_idle_claim.md)
- [Prometheus' own `rate` saw resets that skew had faked](remote_read_gets_skewed_reset.md)
- [A remote read showed half a line](remote_read_shows_half_a_batch.md)
- [An upgrade shortened a renamed bucket that had a rule of its own](renamed_bucket_with_own_rule_shortened.md)
- [Renamed buckets ran out of rules](renamed_buckets_run_out_of_rules.md)
- [A field could have the name that its neighbour was renamed to](renamed_field_meets_its_namesake.md)
- [A long renamed series could not be imported](renamed_name_not_importable.md)
- [Renamed series counted as new after every restart](renamed_series_always_count_as_new.md)
- [A query of many files timed out after the upgrade](reopened_files_time_out.md)
- [Log nodes that topic 0 had left vouched for replaced settings](replaced_witnesses_vouch_for_old_settings.md)
- [A delete by replica passed over a file that had been missing](replica_delete_skips_damaged_file.md)
- [A delete of one replica changed its late partner's copy](replica_delete_takes_late_partner.md)
- [A delete by replica uncovers an overwritten point](replica_delete_uncovers_overwritten.md)
- [An export by replica gave a series in two lines](replica_export_gives_series_twice.md)
- [The order of extra filters changed a sum](replica_extra_filters_depend_on_order.md)
- [A plan that was sent again and again held up writes](resent_plan_stops_writes.md)
- [One NaN was taken for "no point"](reserved_nan_vanishes.md)
- [A restart while the first replica was down failed every rate](reset_while_replica_down_fails_rate.md)
- [A gateway's restart ended the alert on new series](restart_ends_series_alert.md)
- [A restart in a gap of one scrape was hidden](restart_in_short_gap_is_hidden.md)
- [A restart's index file took the last room](restart_index_takes_last_room.md)
- [An increase lacked the newest scrape just after a restart](restart_while_replica_down_loses_increase.md)
- [A storage node that restarted with a later clock failed waiting writes](restart_with_later_clock_fails_writes.md)
- [A new controller ended a log drain before it began](restarted_controller_ends_log_drain_early.md)
- [A gateway's restart hid the data that it left out](restarted_gateway_hides_left_out_data.md)
- [A log follower that restarted on a full disk stayed full](restarted_log_follower_stays_full.md)
- [A restore beside `backup --keep 1` skipped the cluster's erasures](restore_beside_prune_skips_erasures.md)
- [A restore stores later erasures in forms that 0.5.0 cannot read](restore_breaks_its_format_level.md)
- [A restore could not take over from one of another cluster](restore_cannot_take_over_from_another_cluster.md)
- [A restore deleted other programs' files under `manifests/`](restore_deletes_foreign_manifests.md)
- [A restore left out texts that still showed](restore_drops_shown_texts.md)
- [A restore exited with 2 for a damaged file](restore_exits_2_for_damage.md)
- [A restore forgot that a page of the audit was lost](restore_forgets_lost_audit_page.md)
- [A restore into a copy skips the erasures of an original that it cannot read](restore_into_copy_skips_unreadable_original.md)
- [`restore --match` could not bring rollups back](restore_match_refused_for_rollups.md)
- [A repeated restore or import of copies undid a correction](restore_of_copies_undoes_correction.md)
- [A restore from a store of 0.5.0 can take an older manifest](restore_of_last_release_takes_older_manifest.md)
- [A restore printed undone deletes without their bounds](restore_prints_deletes_without_bounds.md)
- [A restore of rollups was refused beside a raw metric](restore_refused_beside_raw_metric.md)
- [A restore applies an erasure of 0.5.0 with its expression's corrected meaning](restore_rereads_old_erasure.md)
- [A repeated restore kept the first run's baselines](restore_rerun_breaks_later_split.md)
- [A restore brought back texts that a rollup had dropped](restore_revives_dropped_texts.md)
- [A restore wrote a raw series' points outside its range](restore_revives_raw_outside_range.md)
- [A short file failed a restore in spite of `--accept-data-loss`](restore_stops_at_short_file.md)
- [A restored cluster placed its regions anew at each restart](restored_cluster_replaces_regions.md)
- [A limit that was set again refused stored series](restored_limit_refuses_known_series.md)
- [A cluster restored from an old backup counted a pair twice](restored_old_backup_counts_pair_twice.md)
- [A pair's restored rollups faked a reset](restored_pair_rollup_fakes_reset.md)
- [A repeated flag dropped the earlier one](retention_drops_repeated_match.md)
- [Open: `retention_lengthened_before_finalize_shows_gaps`](retention_lengthened_before_finalize_shows_gaps.md)
- [Open: `retention_lengthened_before_upgrade_looks_whole`](retention_lengthened_before_upgrade_looks_whole.md)
- [A retention rule ended every storage node](retention_rule_kills_nodes.md)
- [A split that ended during a failover could end the controller](retired_heir_kills_controller.md)
- [A retry starved behind refused regions](retry_starves_behind_refused_regions.md)
- [An often overwritten text could not be exported](rewritten_point_not_exportable.md)
- [Stated numbers ended storage nodes of 0.7.0](rollback_recovery_kills_storage.md)
- [A rollback revived a replaced correction](rollback_revives_replaced_correction.md)
- [Open: after a rollback, 0.5.0 counts a pair twice and lists its claims](rollback_shows_pair_claims.md)
- [After a rollback, a store outage stopped writes and reads](rollback_store_outage_stops_writes.md)
- [One start on old disks made the latest ones useless](rolled_back_log_beats_latest.md)
- [A rollup before the finalize lost a pair's end](rollup_before_finalize_loses_end.md)
- [Many changes of rule closed every series](rollup_changes_close_all_series.md)
- [A rollup ended a pair's series early](rollup_ends_pair_early.md)
- [Rolling up extreme values exhausted the heap](rollup_of_extreme_values_kills_nodes.md)
- [A rate that began with an extreme value lost its resets](rollup_rate_beside_extreme_value.md)
- [A bucket's last integer was rounded](rollup_rounds_last_integer.md)
- [An authority's expiry went unwatched](root_expiry_unwatched.md)
- [A rule on the replica label let points in that expired at once](rule_on_replica_label_loses_writes.md)
- [The evaluator of rules could get a client's token](rules_proxy_forwards_token.md)
- [Open: a salvage replays over another history's delete if the log's checkpoint has no origin](salvage_after_restore_replays_over_delete.md)
- [Open: a salvage drops a region's writes if the damage takes its last checkpoint](salvage_drops_writes_after_damaged_checkpoint.md)
- [A salvage dropped the writes after a flush and a move](salvage_drops_writes_after_flush_and_move.md)
- [A salvage dropped a region's writes after a restore or an upgrade, if it ever had a delete](salvage_drops_writes_after_restore_and_old_delete.md)
- [A salvage dropped the writes after two flushes and a move](salvage_drops_writes_after_two_flushes_and_move.md)
- [After a salvage a flush never ended, if the lost entry had defined two keys](salvage_flush_never_ends.md)
- [After a salvage the cluster never started, if two regions had lost an entry](salvage_hangs_after_two_lost_entries.md)
- [A salvage replayed another history's entries over a purged delete](salvage_replays_over_purged_delete.md)
- [The log's scrub read the page cache, not the disk](scrub_misses_bad_sectors.md)
- [A second pause let old writes undo their corrections](second_pause_undoes_correction.md)
- [A plain `up` could not start a second time](second_plain_up_refused.md)
- [A second spelling's estimate had no warning](second_spelling_estimate_unwarned.md)
- [A rollback that had been seen was forgotten at the next start](seen_rollback_is_forgotten.md)
- [A gateway's buffer counted as unset if it was set to its default](set_gateway_buffer_shrinks.md)
- [Settings were expanded as templates](settings_expand_variables.md)
- [Full log disks were not freed after an append was shed](shed_append_leaves_log_full.md)
- [A short rollback of every log disk went unseen](short_rollback_goes_unseen.md)
- [Points in random order exported in quadratic time](shuffled_points_export_quadratic.md)
- [The manual's alerts ended when a machine went silent](silent_machine_resolves_alerts.md)
- [A silent store stopped reads of buffered points](silent_store_blocks_buffer_reads.md)
- [After a forced recovery, 204 meant one copy](single_voter_acknowledges.md)
- [Under wide skew, a life of one scrape added a counter's old value](skewed_crash_loop_counts_twice.md)
- [Two restarts under skew added a counter's old value](skewed_double_restart_counts_twice.md)
- [A delete of the bucket `grid/west` also took the db `grid/west`](slash_bucket_delete_takes_other_db.md)
- [A token whose db has a slash got 204 for a delete of nothing](slash_db_delete_deletes_nothing.md)
- [A new storage node's slow clock hid a gateway's suspension](slow_clock_hides_suspension.md)
- [Old rows passed the limit on new series after a read that failed slowly](slow_failure_frees_old_rows.md)
- [A slow gateway clock blocked takeovers](slow_gateway_clock_blocks_takeover.md)
- [Between two nodes, a region that killed its leaders late was never held](slow_killer_never_held.md)
- [A follower on a slow link stayed a voter](slow_log_follower_never_demoted.md)
- [A log leader on a slow link kept its topic](slow_log_leader_keeps_topic.md)
- [A pair that polls slowly was counted twice](slow_pair_stored_twice.md)
- [A slow read put an erased file back in the cache](slow_read_recaches_erased_file.md)
- [Slow readers ended a gateway](slow_readers_end_gateway.md)
- [Requests that waited for a starting gateway undid corrections](slow_start_undoes_correction.md)
- [A slow store had a backlog's series charged again](slow_store_charges_backlog_again.md)
- [A failover on a slow store ran a storage node out of heap](slow_store_failover_exhausts_heap.md)
- [A store that took 12 to 15 s for each read failed every export of uncached files](slow_store_fails_every_export.md)
- [Small flushes kept a busy region waiting](small_flushes_keep_busy_region_waiting.md)
- [A small write was refused beside large bodies](small_write_refused_beside_large_bodies.md)
- [A copy in the original's place prunes its backups](snapshot_in_originals_place_prunes_backups.md)
- [A snapshot older than the latest backup pruned the original's backups](snapshot_prunes_originals_backups.md)
- [Kills from outside got a harmless region held](spaced_kills_hold_harmless_region.md)
- [A spare that was cut off from the leader blocked a topic's repair](spare_cut_from_leader_blocks_repair.md)
- [An export of sparse fields took quadratic time, and outlived its client](sparse_fields_export_unstoppable.md)
- [One write with many choices of fields stalled every leader of its region](sparse_fields_write_fails_over_forever.md)
- [A sparse range query was refused](sparse_range_query_refused.md)
- [Regions gave one name to different spellings](spelling_differs_by_region.md)
- [A longer rule for a second spelling opened its buckets](spelling_rule_reopens_buckets.md)
- [After 16,384 names, two spellings overwrote each other again](spellings_cap_merges_series.md)
- [Shared files that had lost their first part blocked all purges](split_blocks_purges.md)
- [A split broke a slow export](split_breaks_slow_export.md)
- [A staggered restart lost the placement](staggered_restart_loses_placement.md)
- [A count of new series that had ended came back at a restart](stale_usage_returns_at_restart.md)
- [Clients that stopped reading blocked the list of alerts](stalled_clients_block_alerts_page.md)
- [Unread answers kept rules from a gateway's memory](stalled_panels_starve_rules.md)
- [A restore that woke after its repeat overwrote the running cluster](stalled_restore_overwrites_cluster.md)
- [A gateway that started beside a paused one never learnt its count](started_gateway_never_learns_limit_use.md)
- [A starting gateway answered queries with the default lookback](starting_gateway_default_lookback.md)
- [A starting gateway parsed writes under default settings](starting_gateway_ignores_settings.md)
- [A starved controller was deposed sooner than any node was given up](starved_controller_deposed.md)
- [The status called a used topic new, and advised empty directories](status_calls_used_topic_unborn.md)
- [`status` showed a healthy cluster while full log disks refused every write](status_hides_full_log_disks.md)
- [Status was silent on a lost table](status_silent_on_lost_table.md)
- [A steady pipeline of writes was refused](steady_pipeline_is_refused.md)
- [A storage node's wrong clock made live series new](storage_clock_makes_series_new.md)
- [A store outage failed a rule over buffered points of a name in doubt](store_outage_fails_name_in_doubt.md)
- [A store that answered in 12 to 15 s took no flush](store_that_answers_in_13_s_never_serves.md)
- [A log leader without the store stopped its topic after a rolling restart](storeless_log_leader_stops_topic.md)
- [One log node without the store blocked repairs and drains](storeless_log_node_blocks_repairs.md)
- [A stray file stopped every node's start, or every restore](stray_file_stops_nodes.md)
- [A file server's folder among the uploads failed every prune](stray_in_staging_stops_keep.md)
- [A written string passed for a journal batch](string_passes_for_journal_batch.md)
- [A region that was stuck in its replay blocked later ones](stuck_region_blocks_later_replays.md)
- [One stuck region failed queries of all regions](stuck_region_fails_fleet_queries.md)
- [One stuck region filled the log's disks for all](stuck_region_fills_log_for_all.md)
- [A stuck region's new leader ran out of heap as the store healed](stuck_region_heals_out_of_heap.md)
- [A region that could not flush stayed unreadable after a failover](stuck_region_unreadable_beside_calm_buffers.md)
- [A gateway that stuttered refused every write](stuttering_gateway_refuses_all.md)
- [A subquery failed if it held a metric with and without its name](subquery_join_conflicts_with_named_row.md)
- [A subquery's join can need three rows for two](subquery_join_keeps_third_row.md)
- [A subquery's join kept empty rows, and was refused memory](subquery_join_needs_more_memory.md)
- [A subquery joined different metrics that a filter left no common step](subquery_joins_distinct_metrics.md)
- [A subquery that joined, inside one that did not, split a series](subquery_nested_join_splits_series.md)
- [A subquery saw metrics that had lost their names as separate series](subquery_over_or_of_two_metrics.md)
- [A subquery saw the two sides of `or` as two series](subquery_over_or_splits_series.md)
- [A subquery sees a renamed metric as two series](subquery_over_renamed_metric.md)
- [A step of a range query can differ from the instant query](subquery_step_differs_from_instant.md)
- [Subqueries with no exact metric name got 422 or timed out](subquery_without_name_refused.md)
- [A gateway that woke from a suspension answered by old settings](suspended_gateway_keeps_lease.md)
- [A suspended gateway's old write undid a correction at a node that was new to it](suspended_gateway_meets_new_node.md)
- [A suspended gateway's old write undid a correction, across a storage node's restart](suspended_gateway_misses_restart.md)
- [A suspended storage node logged an abandoned write over its correction](suspended_storage_undoes_correction.md)
- [Short pauses under a storm of connections refuse every fresh write](sweep_refuses_fresh_writes.md)
- [Tables broke a steady export](tables_break_steady_export.md)
- [A takeover faked a counter reset](takeover_fakes_counter_reset.md)
- [A standby that took over marked healthy nodes down](takeover_marks_late_nodes_down.md)
- [Reads of the whole cluster ignored the tenant header](tenant_header_ignored_by_admin_reads.md)
- [A throttled store made reads fail](throttled_store_fails_reads.md)
- [A command with `--tls-ca` could send its token in clear](tls_command_sends_token_in_clear.md)
- [The command's errors on TLS named no remedy](tls_errors_name_no_remedy.md)
- [The purge of a pair's twins merged files across a lapse](twin_purge_merges_across_lapse.md)
- [A twin in a missing file outlived its delete](twin_survives_in_missing_file.md)
- [A copied settings file ended the healthy node](twin_with_same_address_takes_over.md)
- [A twin that could not verify a certificate ended the healthy node](twin_without_tls_takes_over.md)
- [Two storage nodes that died in turn had a harmless region held](two_nodes_hold_harmless_region.md)
- [Two resets of a crash loop counted as one](two_real_resets_taken_for_one.md)
- [A new topic without two of its founders stopped every flush and backup](unborn_topic_stops_backups.md)
- [Request ids from before the finalize never expired](undated_ids_never_expire.md)
- [An underscore in the S3 endpoint gave a stack trace](underscore_endpoint_crashes.md)
- [The console said that a stopped node "takes work again"](undrained_node_said_to_work.md)
- [Heads of many short headers stalled a gateway](unfinished_heads_end_gateway.md)
- [A rescue doubled a pair whose label had ended](unflushed_export_doubles_former_pair.md)
- [An old disk could not be exported after a failover](unflushed_export_fails_after_failover.md)
- [An old disk could not be exported after a split](unflushed_export_fails_after_split.md)
- [A log directory on a read-only disk could not be exported](unflushed_export_needs_writable_disk.md)
- [An export of a child's lost writes merged two spellings](unflushed_export_of_child_merges_spellings.md)
- [An export of lost writes swapped two spellings](unflushed_export_swaps_spellings.md)
- [An export of a log directory undid a correction](unflushed_export_undoes_correction.md)
- [Nodes flushed into the mount point of an unmounted store](unmounted_store_taken_for_empty.md)
- [A range join of series without the partition label was never spilled](unpartitioned_join_not_spilled.md)
- [Old rows passed the limit on new series while their files could not be read](unreadable_file_lets_old_rows_pass.md)
- [A rule for another metric passed for a longer period](unrelated_rule_warns_of_gaps.md)
- [Two gateways gave lines without a timestamp one time](untimed_lines_collide_across_gateways.md)
- [Two lines without a timestamp got one time](untimed_lines_share_a_time.md)
- [`up` forgot its nodes in an early loss of power](up_forgets_layout_in_power_loss.md)
- [An upgrade put a bucket under another's rule](upgrade_puts_bucket_under_other_rule.md)
- [The step for a renamed bucket deleted it after a failed export](upgrade_step_deletes_unmoved_bucket.md)
- [The step for a renamed bucket stops at tags `rp` and `exported_rp` together](upgrade_step_fails_on_exported_rp_tag.md)
- [The step for a renamed bucket failed on a tag named `rp`](upgrade_step_fails_on_rp_tag.md)
- [The step for a renamed bucket left corrections undone if old points expired](upgrade_step_stops_at_retention.md)
- [The step for a renamed bucket undid corrections made since the upgrade](upgrade_step_undoes_correction.md)
- [Halfway through an upgrade, reads stopped without the controller and the store](upgrade_store_outage_stops_reads.md)
- [A year in UTC had 365 days](utc_yearly_step_ignores_calendar.md)
- [`--verify` took a failed read for damage](verify_takes_throttling_for_damage.md)
- [vmctl's stale markers became NaN](vmctl_stale_markers_become_nan.md)
- [A lengthening that timed out left a delete, which took a backfill](waiting_delete_takes_backfill.md)
- [Waiting queries with large forms ended a gateway](waiting_forms_end_gateway.md)
- [A pair that polled less often than daily was counted twice](weekly_pair_counted_twice.md)
- [After a whole start on old log disks, two of the latest were not enough](whole_start_sets_latest_disks_aside.md)
- [Wide lines with one renamed field killed every storage node that replayed them](wide_renamed_lines_kill_storage.md)
- [A woken leader uploaded erased points after the purge](woken_leader_uploads_erased_points.md)
- [A write token could spell out labels through `/query`](write_token_reads_labels.md)
- [A wrong certificate stopped all writes some restarts later](wrong_certificate_stops_writes_later.md)
