package io.skerry.storage.backup;

import io.skerry.base.bytes.Slice;
import io.skerry.base.cluster.LevelStore;
import io.skerry.base.env.ObjectStore;
import io.skerry.base.format.Feature;
import io.skerry.storage.manifest.Holds;
import java.io.IOException;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * One region's {@link Holds hold}, as its copier sees it. Only progress renews it, so a backup that
 * hangs holds nothing for long. A failure to store it is no error: the copy may finish without.
 */
final class Hold implements AutoCloseable {
  private static final Logger LOG = LoggerFactory.getLogger(Hold.class);

  private final ObjectStore source;
  private final @Nullable Supplier<String> names;
  private @Nullable String key;
  private boolean firm;

  /** With no supply of new names, it never writes to the source. */
  Hold(ObjectStore source, @Nullable Supplier<String> names) {
    this.source = source;
    this.names = names;
  }

  void take() {
    if (names == null) {
      return;
    }
    String next = firm ? Holds.firm(names.get()) : names.get();
    try {
      source.put(next, Slice.EMPTY);
      close();
      key = next;
    } catch (IOException failure) {
      LOG.warn(
          "cannot store {}, so files may go before they are copied: {}",
          next,
          failure.getMessage());
    }
  }

  /** From when it is next taken, it asks purges to wait too. */
  void makeFirm() throws IOException {
    firm = Feature.FIRM_HOLDS.isInDataOf(new LevelStore(source).level());
  }

  void renewIfTaken() {
    if (key != null) {
      take();
    }
  }

  @Override
  public void close() {
    if (key == null) {
      return;
    }
    try {
      source.delete(key);
    } catch (IOException failure) {
      LOG.warn("cannot delete {}, which will lapse: {}", key, failure.getMessage());
    }
    key = null;
  }
}
