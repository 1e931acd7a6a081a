package io.skerry.storage.backup;

import io.skerry.base.bytes.MalformedException;
import io.skerry.base.env.ObjectStore;
import io.skerry.lsm.FileCheck;
import io.skerry.lsm.FileInfo;
import java.io.IOException;
import java.util.Optional;
import java.util.concurrent.Semaphore;

/** Bounds the memory of threads that each read whole files. */
final class FileMemory {
  /** The files in memory at once. A larger one goes alone. */
  private static final int MAX_BYTES = 512 << 20;

  private final Semaphore free = new Semaphore(MAX_BYTES, true);

  <T> T with(FileInfo file, Workforce.Job<FileInfo, T> job) throws IOException {
    int bytes = (int) Math.min(file.bytes(), MAX_BYTES);
    free.acquireUninterruptibly(bytes);
    try {
      return job.run(file);
    } finally {
      free.release(bytes);
    }
  }

  /**
   * Reads a file whole, and says what keeps it from being restored.
   *
   * @throws IOException if the read fails though the store lists the whole file
   */
  Optional<String> damageIn(ObjectStore store, FileInfo file) throws IOException {
    try {
      with(file, _ -> FileCheck.readVerified(store, file));
      return Optional.empty();
    } catch (MalformedException damage) {
      return Optional.of(String.valueOf(damage.getMessage()));
    } catch (IOException failure) {
      // The read of a missing or short file may fail just as any does in an outage.
      Optional<ObjectStore.Listed> listed =
          store.describe(file.name().substring(0, file.name().lastIndexOf('/') + 1)).stream()
              .filter(object -> object.key().equals(file.name()))
              .findAny();
      if (listed.isPresent() && listed.get().bytes() >= file.bytes()) {
        throw failure;
      }
      return Optional.of(file.name() + (listed.isEmpty() ? " is missing" : " is cut short"));
    }
  }

  /** Not if it cannot be read, as on a bad sector. */
  boolean isSound(ObjectStore store, FileInfo file) {
    try {
      return damageIn(store, file).isEmpty();
    } catch (IOException _) {
      return false;
    }
  }
}
