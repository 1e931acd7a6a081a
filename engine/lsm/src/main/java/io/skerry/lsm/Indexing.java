package io.skerry.lsm;

import io.skerry.base.bytes.MalformedException;
import io.skerry.lsm.cache.CachedObjects;
import io.skerry.lsm.coding.Column;
import io.skerry.lsm.file.FileImage;
import io.skerry.lsm.volume.VolumeWriter;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;

/**
 * One step of bringing a region's volumes up to date with its files. It writes one volume, from
 * some files that none describes and from volumes that are outdated or small, and so reads a data
 * file only once in its life.
 */
public final class Indexing {
  /** So that a series has one chunk in a volume. */
  private static final int FILES_MAX = Column.CHUNK_POINTS;

  private static final int NEW_FILES_MAX = 64;

  /** A volume takes in no other past this fraction of a merge's heap, which is about 4 MiB. */
  private static final int LARGE_DIVISOR = 40;

  /** Provisional files wait for a volume until they are this fraction of it, about 1 MiB. */
  private static final int WAITING_DIVISOR = 160;

  /** They also wait until they are this fraction of the region. */
  private static final int REGION_DIVISOR = 100;

  /** With fewer bytes than this for each of many series, a file is little more than its index. */
  private static final int THIN_SERIES_BYTES = 32;

  private static final int MANY_SERIES = 1 << 14;

  private final OpenVolumes opener;
  private final CachedObjects objects;
  private final Merge.Sink sink;
  private final long heapBytes;
  private final List<FileInfo> files;
  private final List<Volume> volumes;
  private final Ownership ownership;
  private final Set<String> listed = new HashSet<>();
  private final List<FileInfo> undescribed = new ArrayList<>();

  /** The files of the volume that is being written. */
  private final List<String> described = new ArrayList<>();

  Indexing(
      OpenVolumes opener,
      CachedObjects objects,
      Merge.Sink sink,
      long heapBytes,
      List<FileInfo> files,
      List<Volume> volumes,
      Ownership ownership) {
    this.opener = opener;
    this.objects = objects;
    this.sink = sink;
    this.heapBytes = heapBytes;
    this.files = files;
    this.volumes = volumes;
    this.ownership = ownership;
    files.forEach(file -> listed.add(file.name()));
    Set<String> known = new HashSet<>();
    volumes.forEach(volume -> known.addAll(volume.files()));
    files.stream()
        .filter(file -> !known.contains(file.name()) && opener.isUsable(file.name()))
        .filter(file -> !file.provisional() || !isThin(file))
        .forEach(undescribed::add);
  }

  /**
   * Leaves out the provisional ones among so many of the newest files. A merge is about to replace
   * them, and describing a file costs more than flushing it did.
   */
  public Indexing sparingNewest(int count) {
    List<FileInfo> newest = files.subList(Math.max(0, files.size() - count), files.size());
    undescribed.removeIf(file -> file.provisional() && newest.contains(file));
    return this;
  }

  private static boolean isThin(FileInfo file) {
    return file.series() > MANY_SERIES && file.bytes() < THIN_SERIES_BYTES * file.series();
  }

  /** Whether there is enough to do. Steps that follow each other come to an end. */
  public boolean isDue() {
    return !outdated().isEmpty()
        || undescribed.stream().anyMatch(file -> !file.provisional())
        || bytesOf(undescribed)
            > Math.max(heapBytes / WAITING_DIVISOR, bytesOf(files) / REGION_DIVISOR);
  }

  /** Those that steps are to replace. */
  public List<Volume> outdated() {
    return volumes.stream().filter(this::isOutdated).toList();
  }

  /** It may have labels that the region's files no longer do, or is of no use. */
  private boolean isOutdated(Volume volume) {
    return !listed.containsAll(volume.files())
        || ownership.foreignIn(volume.object()) != null
        || !opener.isUsable(volume.name());
  }

  private static long bytesOf(List<FileInfo> files) {
    return files.stream().mapToLong(FileInfo::bytes).sum();
  }

  /** Blocks. Returns the region's volumes, of which the last may be a new one with this name. */
  public List<Volume> run(String name) throws IOException {
    OpenFiles inputs = Merge.uncachedFiles(objects, heapBytes);
    var writer =
        new VolumeWriter(
            files.stream()
                .map(ownership::foreignIn)
                .filter(Objects::nonNull)
                .findAny()
                .orElse(null));
    List<Volume> kept = new ArrayList<>(volumes);
    try {
      for (Volume volume : outdated()) {
        if (takeIn(volume, inputs, writer) || described.isEmpty()) {
          kept.remove(volume);
        }
      }
      describeNewFiles(inputs, writer);
      // Each is rewritten only once there is half as much to add, so the work stays near linear.
      for (Volume volume : List.copyOf(kept).reversed()) {
        long bytes = volume.object().bytes();
        if (!described.isEmpty()
            && bytes <= Math.max(OpenVolumes.SMALL_BYTES / 2, 2 * writer.bytes())
            && bytes + writer.bytes() <= heapBytes / LARGE_DIVISOR
            && takeIn(volume, inputs, writer)) {
          kept.remove(volume);
        }
      }
    } catch (UncheckedIOException e) {
      throw new IOException(e.getMessage(), e);
    }
    Optional<FileImage> image = writer.finish();
    if (image.isPresent()) {
      sink.store(name, image.get());
      kept.add(new Volume(FileInfo.of(name, image.get(), 0, false), List.copyOf(described)));
    } else {
      described.forEach(opener::giveUp);
    }
    return List.copyOf(kept);
  }

  /** Returns whether the volume is to be dropped, as a damaged one is. */
  private boolean takeIn(Volume volume, OpenFiles inputs, VolumeWriter writer) {
    List<String> live = volume.files().stream().filter(listed::contains).toList();
    if (described.size() + live.size() > FILES_MAX) {
      return false;
    }
    int[] numbers = new int[volume.files().size()];
    for (int old = 0, next = described.size(); old < numbers.length; old++) {
      numbers[old] = listed.contains(volume.files().get(old)) ? next++ : -1;
    }
    FileInfo object = volume.object();
    return live.isEmpty()
        || opener
            .read(
                volume,
                () ->
                    writer.addVolume(
                            inputs.mergeInput(object), object.series(), numbers, heapBytes * 3 / 4)
                        && described.addAll(live))
            .orElse(true);
  }

  /** They get half of the heap, so that the volume can also take in one of its own size. */
  private void describeNewFiles(OpenFiles inputs, VolumeWriter writer) {
    long bytesRead = 0;
    for (FileInfo file : undescribed.subList(0, Math.min(undescribed.size(), NEW_FILES_MAX))) {
      if (bytesRead > heapBytes || described.size() == FILES_MAX) {
        return;
      }
      bytesRead += file.bytes();
      long limit = described.isEmpty() ? heapBytes * 3 / 4 : heapBytes * 3 / 8;
      try {
        if (writer.addFile(
            inputs.mergeInput(file), file.series(), file.presence(), described.size(), limit)) {
          described.add(file.name());
        } else if (described.isEmpty()) {
          opener.giveUp(file.name());
        } else {
          return;
        }
      } catch (MalformedException | UncheckedIOException failure) {
        opener.giveUpIfDamage(file.name(), failure);
      }
    }
  }
}
