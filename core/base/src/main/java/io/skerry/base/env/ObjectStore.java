package io.skerry.base.env;

import io.skerry.base.bytes.Slice;
import java.io.IOException;
import java.util.ArrayList;
import java.util.Collection;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;

/**
 * The cluster's shared store of whole objects, under keys such as {@code a/b/c}. Calls block and
 * may come from any thread. Each part of a key is made of letters, digits, dots, dashes and
 * underscores, and does not start with a dot; files with other names are not listed.
 *
 * <p>A change that returns is atomic, durable and visible to all. One that throws has an unknown
 * outcome: it may have happened, or may still happen later.
 */
public interface ObjectStore {
  /** The folder in which each node tries its link to the store. Nothing there is ever needed. */
  String PROBES = "probes/";

  /** What a listing shows of an object. */
  record Listed(String key, long bytes) {}

  /** When, by the store's own clock, the first and the last of some old versions were deleted. */
  record OldVersions(long firstDeletedMillis, long lastDeletedMillis) {
    public OldVersions with(OldVersions others) {
      return new OldVersions(
          Math.min(firstDeletedMillis, others.firstDeletedMillis),
          Math.max(lastDeletedMillis, others.lastDeletedMillis));
    }
  }

  /** Says that {@link #clearUploads} took an upload before it was stored. */
  final class UploadClearedException extends IOException {
    private static final long serialVersionUID = 1;

    public UploadClearedException(String key, IOException cause) {
      super("the upload of " + key + " was cleared away while it was written", cause);
    }
  }

  void put(String key, Slice content) throws IOException;

  /** Stores the object unless the key exists, and says whether it did. */
  boolean putIfAbsent(String key, Slice content) throws IOException;

  Optional<byte[]> get(String key) throws IOException;

  /** Those of some small objects that exist, by key. A remote store asks for them side by side. */
  default Map<String, byte[]> getAll(Collection<String> keys) throws IOException {
    Map<String, byte[]> found = new HashMap<>();
    for (String key : keys) {
      get(key).ifPresent(content -> found.put(key, content));
    }
    return found;
  }

  /** Reads exactly this range, or throws. */
  byte[] getRange(String key, long offset, int length) throws IOException;

  /** All keys under a prefix that ends in a slash, at any depth, whole and sorted. */
  List<String> list(String prefix) throws IOException;

  /** As {@link #list}, with sizes. A store whose listings lack them reads each object. */
  default List<Listed> describe(String prefix) throws IOException {
    List<Listed> objects = new ArrayList<>();
    for (String key : list(prefix)) {
      get(key).ifPresent(content -> objects.add(new Listed(key, content.length)));
    }
    return objects;
  }

  /** What a versioned store keeps of the deleted objects under some prefixes; empty if nothing. */
  default Optional<OldVersions> oldVersions(List<String> prefixes) throws IOException {
    return Optional.empty();
  }

  /**
   * Leaves nothing of the uploads begun before this call that no listing shows, as after a crash.
   * One that is still under way gets a moment to finish, and then fails.
   */
  default void clearUploads() throws IOException {}

  /** The uploads of this process that the store may yet apply. This does not block. */
  default LatePuts latePuts() {
    return LatePuts.NONE;
  }

  /** Deletes an object if it exists. */
  void delete(String key) throws IOException;

  /** Deletes objects in any order, with as few requests as it can. A failure may leave any. */
  default void deleteAll(List<String> keys) throws IOException {
    for (String key : keys) {
      delete(key);
    }
  }
}
