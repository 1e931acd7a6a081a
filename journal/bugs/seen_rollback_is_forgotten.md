# A rollback that had been seen was forgotten at the next start

**Found by** an independent test of a9915c09, which caused it. No release has it.

**How it showed.** A gateway's file stopped a rolled-back topic. The cluster restarted with that gateway late, and an export lacked an acknowledged point.

**Cause.** To let [a restored snapshot](witness_file_stops_restored_snapshot.md) serve, the leader no longer stored such testimony. The wrong guess was that a file which lasts is also heard in time.

**Fix.** That change is undone. To withdraw the proof when its gateway returns without it would lose writes whenever a pod is replaced.

**Test.** `GatewayWitnessTest.itStaysStoppedIfThatGatewayIsLateAtTheNextStart`.
