package io.skerry.storage.data;

import io.skerry.lsm.Erasures;
import io.skerry.series.SeriesSnapshot;
import io.skerry.storage.manifest.Manifest;
import io.skerry.storage.services.LocalFile;
import io.skerry.storage.services.Services;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.function.IntPredicate;

/**
 * The snapshots that readers hold. Buffers that they keep alive after a flush do not count against
 * writers; as those near an allowance of their own their readers are hurried, and past it the
 * oldest are ended.
 */
public final class Snapshots {
  private record Reader(
      RevocableSnapshot snapshot, List<Buffer> buffers, List<LocalFile> files, Manifest manifest) {
    boolean holdsDroppedMemory() {
      return buffers.stream().anyMatch(Buffer::dropped)
          || files.stream().anyMatch(file -> file.isDropped() && file.heapBytes() > 0);
    }
  }

  /** More would share the node's pace, and none would end in time. */
  private static final int HURRIED_MAX = 2;

  private final Services services;
  private final Map<Long, Reader> readers = new LinkedHashMap<>();
  private long nextId;
  private Runnable onTaken = () -> {};

  public Snapshots(Services services) {
    this.services = services;
  }

  /** The region as it is now. The snapshot is to be closed on the loop. */
  public SeriesSnapshot take(RegionData data) {
    List<Buffer> buffers = data.buffers().all();

    SeriesSnapshot view =
        services
            .files()
            .view(
                data.shown().files(),
                data.volumes(),
                data.buffers().rows(),
                services.removals().visible().earliestNanos(),
                services.removals().pairInterval(),
                new Erasures(
                    services.removals().visible(),
                    data.shown().tombstones(),
                    services.lineage().ownership(data.manifest().region()),
                    services.removals().lapses()),
                () -> {});
    long id = nextId++;
    RevocableSnapshot snapshot =
        new RevocableSnapshot(
            view,
            data.changes().now(),
            data.spellings(),
            TableTexts.of(data, buffers),
            data.readWork,
            () -> release(id));
    buffers.forEach(Buffer::pin);
    List<LocalFile> files = data.buffers().files();
    files.forEach(LocalFile::pin);
    readers.put(id, new Reader(snapshot, buffers, files, data.manifest()));
    onTaken.run();
    return snapshot;
  }

  public boolean hasReaders() {
    return !readers.isEmpty();
  }

  public void onTaken(Runnable listener) {
    onTaken = listener;
  }

  /** The same as {@link #filesInUse}, for each wanted region that has a reader. */
  public Map<Integer, Set<String>> objectsByRegion(IntPredicate wanted) {
    Map<Integer, Set<String>> keys = new TreeMap<>();
    for (Reader reader : readers.values()) {
      if (wanted.test(reader.manifest.region())) {
        keys.computeIfAbsent(reader.manifest.region(), _ -> new LinkedHashSet<>())
            .addAll(reader.manifest.objects());
      }
    }
    return keys;
  }

  /** The keys of the files that readers on this node may still open. */
  public Set<String> filesInUse() {
    Set<String> keys = new HashSet<>();
    readers.values().forEach(reader -> keys.addAll(reader.manifest.objects()));
    return keys;
  }

  public void revokeExcess() {
    if (!services.memory().readersHoldMuch()) {
      return;
    }
    for (Reader oldest : List.copyOf(readers.values())) {
      if (services.memory().readersHoldTooMuch() && oldest.holdsDroppedMemory()) {
        services.metrics().readsRevoked.increment();
        oldest.snapshot.close();
      }
    }
    readers.values().stream()
        .filter(Reader::holdsDroppedMemory)
        .limit(HURRIED_MAX)
        .toList()
        .forEach(oldest -> oldest.snapshot.askBack());
  }

  private void release(long id) {
    Reader released = readers.remove(id);
    if (released != null) {
      released.buffers.forEach(Buffer::unpin);
      released.files.forEach(LocalFile::unpin);
    }
  }
}
