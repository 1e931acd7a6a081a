package io.skerry.logclient;

import io.skerry.base.cluster.NodeContext;
import io.skerry.base.env.Loop;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Finds out for a replay which lost entries of its region a {@link Waiver} lets it pass over. */
public final class WaiverCheck {
  private static final Logger LOG = LoggerFactory.getLogger(WaiverCheck.class);

  private final NodeContext context;
  private final int region;
  private long through;
  private boolean reading;

  public WaiverCheck(NodeContext context, int region) {
    this.context = context;
    this.region = region;
  }

  /** The last entry that is known to be waived. */
  public long through() {
    return through;
  }

  /**
   * Runs a task if the entry is waived. If the store does not answer, the caller must ask again.
   */
  public void ifWaived(long sequence, Runnable task) {
    if (sequence <= through) {
      task.run();
    } else if (!reading) {
      reading = true;
      context
          .loop()
          .offload(
              Loop.Pool.IO,
              () -> Waiver.through(context.store(), context.cluster().topicOf(region), region),
              stored -> {
                reading = false;
                through = stored;
                if (sequence <= through) {
                  task.run();
                }
              },
              failure -> {
                reading = false;
                LOG.debug("region {}: cannot read its waiver: {}", region, failure.toString());
              });
    }
  }
}
