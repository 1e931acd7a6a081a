# `skerry export` gave up after six silent minutes

**Found by** an independent test of exports. 0.9.0 has it.

**How it showed.** An export that waited for a Parquet writer's turn ended with "Read timed out".

**Cause.** Each read of the socket had six minutes, and a gateway sends nothing until it has 128 KiB.

**Fix.** The socket has no timeout. After each silent minute the command asks for `/ready`, and it gives up once six such calls in a row get no answer at all. A restore's look-ups wait in the same way.

**Cost.** Behind a load balancer another gateway may answer those calls, so its own timeout must end a dead connection.

**Test.** `ExportBodyTest.aSilentExportIsAwaitedOnlyWhileItsGatewayAnswers`.

An independent check ran the script again, and it held.
