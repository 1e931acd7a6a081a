package io.skerry.runtime.store;

import io.skerry.base.bytes.Slice;
import io.skerry.base.env.ObjectStore;
import io.skerry.runtime.StartupException;
import java.io.IOException;
import java.util.Arrays;
import java.util.UUID;

/**
 * Proves that a store refuses to overwrite on request, before a cluster is made in it. Some S3
 * services and proxies accept If-None-Match and ignore it, and there two nodes could both win a
 * race that only one may.
 */
public final class ConditionalPutCheck {
  private ConditionalPutCheck() {}

  /** Throws {@link StartupException} if the store fails. It leaves nothing behind. */
  public static void run(ObjectStore store) throws IOException {
    String key = "probe-" + UUID.randomUUID();
    byte[] first = {1};
    boolean honoured =
        store.putIfAbsent(key, Slice.of(first))
            && !store.putIfAbsent(key, Slice.of(new byte[] {2}))
            && Arrays.equals(store.get(key).orElse(null), first);
    store.delete(key);
    if (!honoured) {
      throw new StartupException(
          "the store does not honour If-None-Match: of two conditional writes to one key, it must"
              + " keep the first and refuse the second. A cluster on it could lose data.");
    }
  }
}
