# Seven bugs before the finalize from 0.6.0

Found by independent tests of the upgrade to 0.7.0. None is fixed. 0.8.0 does not [run at level 3](../old-releases.md#level-3-goes-in-080), so it cannot show them, but users who pass through 0.7.0 still can. The [manual](../../CHANGELOG.md#until-the-finalize) says how to avoid them.

| Script | What happened at level 3 |
| --- | --- |
| `tenants_merge_before_finalize` | `X-Scope-OrgID` was ignored, so tenants shared their series |
| `cut_gateway_ignores_tenant_after_finalize` | A gateway read the level when a request came, then waited for its lease, and ran the request unconfined |
| `one_request_spellings_overwrite` | Two spellings of a name in one request overwrote each other |
| `unflushed_export_doubles_pair_before_finalize` | An import kept the replica label, so a rescued pair counted twice |
| `deletes_run_twice_before_finalize` | A repeat was known only among the latest 100 deletes |
| `expired_points_return_before_finalize` | A numbered lapse did not cover buffers |
| `old_gateway_replica_delete` | A gateway of 0.6.0 let a delete by replica take both copies |

**Test.** `SavedDirectoryTest.aClusterOfAnEarlierLevelIsRaisedOnlyOnceItIsStopped` shows that a node refuses a level below its oldest.
