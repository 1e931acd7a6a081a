package io.skerry.runtime.store;

import io.skerry.base.bytes.Slice;
import io.skerry.base.env.ObjectStore;
import io.skerry.runtime.StartupException;
import java.io.IOException;
import java.util.Arrays;
import java.util.List;
import java.util.UUID;

/**
 * Proves that a store does what a cluster relies on, before one is made in it. Some S3 services and
 * proxies accept If-None-Match and ignore it, and there two nodes could both win a race that only
 * one may. Others lack DeleteObjects, and there the store would fill and no purge would end.
 */
public final class StoreCheck {
  private StoreCheck() {}

  /** Throws {@link StartupException} if the store fails. It leaves nothing behind. */
  public static void run(ObjectStore store) throws IOException {
    String key = "probes/init-" + UUID.randomUUID();
    byte[] first = {1};
    boolean honoured =
        store.putIfAbsent(key, Slice.of(first))
            && !store.putIfAbsent(key, Slice.of(new byte[] {2}))
            && Arrays.equals(store.get(key).orElse(null), first);
    try {
      if (!honoured) {
        throw new StartupException(
            "the store does not honour If-None-Match: of two conditional writes to one key, it must"
                + " keep the first and refuse the second. A cluster on it could lose data.");
      }
      checkDeletion(store, key);
    } finally {
      store.delete(key);
    }
  }

  private static void checkDeletion(ObjectStore store, String key) throws IOException {
    String fault = "the store fails DeleteObjects, by which a cluster removes old files: ";
    try {
      store.deleteAll(List.of(key));
    } catch (IOException refusal) {
      throw new StartupException(fault + refusal.getMessage(), refusal);
    }
    if (store.get(key).isPresent()) {
      throw new StartupException(fault + "it reports success, and keeps the object");
    }
  }
}
