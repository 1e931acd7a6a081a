package io.skerry.log.store;

import io.skerry.base.cluster.NodeContext;
import io.skerry.base.env.Loop;
import java.util.function.LongSupplier;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * The disk's free bytes: as last measured, less all that the log has added since. Writes can use up
 * any margin between two measurements, so they count at once.
 */
final class FreeSpace {
  private static final Logger LOG = LoggerFactory.getLogger(FreeSpace.class);

  private final NodeContext context;
  private final LongSupplier unwrittenBytes;
  private long spentBytes;

  /** What {@link #spentBytes} will be when the disk is full. */
  private long fullAtBytes = Long.MAX_VALUE;

  private boolean measuring;

  /** {@code unwrittenBytes} tells how much has been spent and has not reached the disk yet. */
  FreeSpace(NodeContext context, LongSupplier unwrittenBytes) {
    this.unwrittenBytes = unwrittenBytes;
    this.context = context;
  }

  long bytes() {
    return fullAtBytes - spentBytes;
  }

  boolean measured() {
    return fullAtBytes != Long.MAX_VALUE;
  }

  void spend(long bytes) {
    spentBytes += bytes;
  }

  /** Asks the disk, unless an answer is still due. */
  void measure() {
    if (measuring) {
      return;
    }
    measuring = true;
    long writtenBytes = spentBytes - unwrittenBytes.getAsLong();
    context
        .loop()
        .offload(
            Loop.Pool.JOURNAL,
            context.disk()::freeBytes,
            free -> {
              measuring = false;
              fullAtBytes = writtenBytes + free;
            },
            failure -> {
              measuring = false;
              LOG.warn("cannot tell the disk's free space: {}", failure.toString());
            });
  }
}
