# A delete that was held up on the network followed its repeat

What happens after a takeover is superseded by [changes-run-once.md](../changes-run-once.md).

Admitted in the journal or the manual, and shown on real processes by an independent test.

**How it showed.** Packets to one gateway were lost for 3 s, on a connection that stayed open. The delete was repeated through another, and a point was written. The first copy then arrived and took it.

**Cause.** The gateway knew only whether the connection was open, and how long the request had waited after it arrived.

**No exact fix exists for plain HTTP.** A client that deletes, writes, and then means to delete again on an older connection delivers the same bytes at the same times.
Stock clients send no id. So the second can only be refused, and asked for again.

**Fix** (9f422525). A request cannot be older than the silence of its connection. The controller's `Confirm` says how long ago a *rival* began: the same delete, or a longer period
for the same rule. If that was over 1 s into the silence, the answer is 503. That answer ends the silence, so a caller who is still there gets through the next time.

**A first try was too wide.** It took any two different changes of retention for rivals. `RemovalScopeTest`, which uses two HTTP clients, then got a 503 in plain use.
Drains, moves, limits and the lookback are left out for that reason: they take no points, and clients with pools of connections repeat them.

**Tests.** Two in `LateChangesTest` and `HttpServerTest.aRequestCanBeAsOldAsTheSilenceOfItsConnection`, which failed with the fix taken out, and two against false alarms.

**Cost.** A deliberate repeat of a delete on a pooled connection that has been idle since before the first gets one 503. `Confirm` has a new field, which 0.5.0 skips, so the guard needs
an upgraded controller and gateway. The controller keeps up to 65,536 digests.

**What is left,** by reading. A request whose connection was opened late too, or that a proxy holds back and sends on a busy one, cannot be told from a new one. After a takeover
the controller knows only the unpurged deletes among the latest 100, and no change of retention.
