package io.skerry.base.env;

import io.skerry.base.bytes.Slice;
import java.io.IOException;
import java.util.List;

/**
 * One flat directory of local files. Calls block and may come from any thread.
 *
 * <p>A crash may undo any create, rename or delete since the last {@link #syncDirectory}.
 */
public interface Disk {
  /** Opens a file for reading and writing, creating it if needed. */
  DiskFile open(String name) throws IOException;

  /** Opens a file that exists, to read what the device holds and not what is cached in memory. */
  default DiskFile openUncached(String name) throws IOException {
    return open(name);
  }

  /** The names of all files, sorted. */
  List<String> list() throws IOException;

  /** Atomically replaces {@code to}. */
  void rename(String from, String to) throws IOException;

  /** Deletes a file if it exists. Those who have it open can still read it. */
  void delete(String name) throws IOException;

  /** The same for a file that nobody reads any more, without holding up the syncs of others. */
  default void discard(String name) throws IOException {
    delete(name);
  }

  void syncDirectory() throws IOException;

  long freeBytes() throws IOException;

  /**
   * Holds this much room, which is then not free, until a call in this or a later process asks for
   * another amount. A disk that cannot do so holds none.
   */
  default void holdRoom(long bytes) throws IOException {}

  /** Takes over the disk's marker. A second call gives the same one. */
  default Marker takeMarker() {
    return Marker.NONE;
  }

  /** Some calls to this disk and its files. */
  @FunctionalInterface
  interface Work<T> {
    T run() throws IOException;
  }

  /** Does work for callers that would rather see it fail than wait for a disk that hangs. */
  interface Impatient {
    /**
     * Work that is given up may still go on, and must not touch what its caller uses again. Until
     * it has ended, all other work fails at once.
     */
    <T> T call(Work<T> work) throws IOException;

    /**
     * Fills {@code into} from a file if the system has those bytes in memory, which is far cheaper
     * than a call. If it returns false, it may have filled a part.
     */
    default boolean readFromMemory(String name, long position, Slice into) {
      return false;
    }
  }

  /** Each call may start threads, which last as long as the process. */
  default Impatient newImpatient() {
    return Work::run;
  }
}
