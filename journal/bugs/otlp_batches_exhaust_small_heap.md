# Open: OTLP batches end a small storage node

Found by an independent test of large OTLP batches. 0.9.0 has it too.

**How it showed.** Two senders posted batches of 1,200 histograms with 24 resource labels, beside moves and flushes. Storage nodes with `--small --write-buffer 32MiB` ran out of heap in about 40 s. No point was lost.

**Cause.** Not found. Nodes of the default size were not tried.

**Test.** The script of this name, which is expected to fail.
