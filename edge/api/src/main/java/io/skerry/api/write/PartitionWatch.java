package io.skerry.api.write;

import io.skerry.base.cluster.NodeContext;
import io.skerry.base.env.Metrics;
import io.skerry.ingest.Unpartitioned;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicLong;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Reports rows that have none of the partition labels. They are stored, but all in one region, and
 * the usual cause is a misspelt {@code --partition-by}, which is cheap to mend only early.
 */
final class PartitionWatch {
  private static final Logger LOG = LoggerFactory.getLogger(PartitionWatch.class);
  private static final long WARNING_GAP_NANOS = TimeUnit.MINUTES.toNanos(1);

  private final NodeContext context;
  private final Metrics.Counter rows;
  private final AtomicLong nextWarningNanos;

  PartitionWatch(NodeContext context) {
    this.context = context;
    nextWarningNanos = new AtomicLong(context.loop().nowNanos());
    rows =
        context
            .metrics()
            .counter(
                "skerry_gateway_unpartitioned_rows_total",
                "Rows with none of the partition labels, which all go to one region");
  }

  void note(Unpartitioned found) {
    if (found.rows() == 0) {
      return;
    }
    rows.add(found.rows());
    long now = context.loop().nowNanos();
    long due = nextWarningNanos.get();
    if (now - due >= 0 && nextWarningNanos.compareAndSet(due, now + WARNING_GAP_NANOS)) {
      LOG.warn(
          "{} rows of a write have none of the partition labels {}, so they all go to one region."
              + " The first has the labels {}. Names are case-sensitive",
          found.rows(),
          context.cluster().partitionBy(),
          found.labelNames());
    }
  }
}
