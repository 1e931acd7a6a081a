package io.skerry.storage.backup;

import io.skerry.base.bytes.Slice;
import io.skerry.base.env.ObjectStore;
import java.io.IOException;

/**
 * Runs side by side clear each other's slow uploads, which they cannot tell from broken ones. A run
 * that is still there stores its object again.
 */
final class Uploads {
  interface Upload {
    boolean run() throws IOException;
  }

  private Uploads() {}

  static boolean repeatIfCleared(Upload upload) throws IOException {
    while (true) {
      try {
        return upload.run();
      } catch (ObjectStore.UploadClearedException _) {
        // Each repeat takes another run that has finished meanwhile.
      }
    }
  }

  static boolean putIfAbsent(ObjectStore store, String key, Slice content) throws IOException {
    return repeatIfCleared(() -> store.putIfAbsent(key, content));
  }
}
