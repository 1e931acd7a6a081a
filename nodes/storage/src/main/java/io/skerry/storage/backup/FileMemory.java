package io.skerry.storage.backup;

import io.skerry.base.bytes.MalformedException;
import io.skerry.base.env.ObjectStore;
import io.skerry.lsm.FileCheck;
import io.skerry.lsm.FileInfo;
import java.io.IOException;
import java.nio.file.NoSuchFileException;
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

  /** Reads a file whole, and says what keeps it from being restored. */
  Optional<String> damageIn(ObjectStore store, FileInfo file) {
    try {
      with(file, _ -> FileCheck.readVerified(store, file));
      return Optional.empty();
    } catch (MalformedException damage) {
      return Optional.of(String.valueOf(damage.getMessage()));
    } catch (NoSuchFileException _) {
      return Optional.of(file.name() + " is missing");
    } catch (IOException failure) {
      return Optional.of(file.name() + " cannot be read: " + failure.getMessage());
    }
  }
}
