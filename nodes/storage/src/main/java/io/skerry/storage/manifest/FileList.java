package io.skerry.storage.manifest;

import io.skerry.base.bytes.Bytes;
import io.skerry.base.bytes.MalformedException;
import io.skerry.base.bytes.Slice;
import io.skerry.base.codec.StoredFormat;
import io.skerry.base.env.ObjectStore;
import io.skerry.base.format.Since;
import io.skerry.lsm.FileInfo;
import io.skerry.lsm.Volume;
import java.io.IOException;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * The records of a region's old files, stored apart so that each manifest need not repeat them.
 * Only {@link Manifest} knows of this, as it is saved and loaded. A damaged manifest is replaced at
 * the next flush, but a list lasts for weeks, so it is stored twice.
 *
 * @param copies the keys of those that are not known to be lost
 * @param checksum the one that ends each copy
 * @param files its content, of which some may be gone. Empty in a stored manifest
 * @param uses only in a stored manifest: how to make its files, and then each of its volumes' files
 */
@Since(4)
public record FileList(List<String> copies, int checksum, List<FileInfo> files, List<Use> uses) {
  public static final int COPIES = 2;

  private static final Logger LOG = LoggerFactory.getLogger(FileList.class);
  private static final StoredFormat<Content> FORMAT =
      StoredFormat.of("skerry-file-list", 1, Content.class);

  @Since(4)
  record Content(List<FileInfo> files) {}

  /** Takes {@code own} entries from the manifest, and then {@code count} from the list. */
  record Run(int own, int first, int count) {}

  /** What the manifest has left follows the last run. */
  public record Use(List<Run> runs) {
    /** Adds the entries that have no position in the list to {@code own}. */
    static <T> Use of(List<T> all, Map<T, Integer> positions, List<T> own) {
      List<Run> runs = new ArrayList<>();
      int ownTaken = 0;
      for (T entry : all) {
        Integer position = positions.get(entry);
        Run last = runs.isEmpty() ? null : runs.getLast();
        if (position == null) {
          own.add(entry);
        } else if (last != null && ownTaken == own.size() && position == last.first + last.count) {
          runs.set(runs.size() - 1, new Run(last.own, last.first, last.count + 1));
        } else {
          runs.add(new Run(own.size() - ownTaken, position, 1));
          ownTaken = own.size();
        }
      }
      return new Use(runs);
    }

    <T> List<T> join(List<T> own, List<T> listed) {
      List<T> all = new ArrayList<>();
      int ownTaken = 0;
      for (Run run : runs) {
        all.addAll(own.subList(ownTaken, ownTaken + run.own));
        all.addAll(listed.subList(run.first, run.first + run.count));
        ownTaken += run.own;
      }
      all.addAll(own.subList(ownTaken, own.size()));
      return List.copyOf(all);
    }
  }

  /** Those of a region's files that are likely to stay. */
  public static List<FileInfo> lasting(List<FileInfo> files) {
    return files.stream().filter(file -> !file.provisional()).toList();
  }

  /** Whether a manifest's list has lost a copy, or it spells out so many lasting files. */
  public static boolean isDue(Manifest manifest, int spelledOutMax) {
    Set<FileInfo> spelledOut = new HashSet<>(lasting(manifest.files()));
    manifest.list().ifPresent(list -> list.files.forEach(spelledOut::remove));
    return spelledOut.size() >= spelledOutMax
        || manifest.list().filter(list -> list.copies.size() < COPIES).isPresent();
  }

  /** Blocks. */
  public static FileList save(ObjectStore store, List<String> keys, List<FileInfo> files)
      throws IOException {
    Slice bytes = FORMAT.encode(new Content(files));
    for (String key : keys) {
      store.put(key, bytes);
    }
    return new FileList(keys, checksumOf(bytes), files, List.of());
  }

  private static int checksumOf(Slice stored) {
    return Bytes.getInt(stored.array(), stored.end() - Integer.BYTES);
  }

  /** A manifest as it is stored, without what this list has. */
  Manifest leaveOutOf(Manifest whole) {
    Map<FileInfo, Integer> byRecord = new HashMap<>();
    Map<String, Integer> byName = new HashMap<>();
    for (int position = 0; position < files.size(); position++) {
      byRecord.put(files.get(position), position);
      byName.put(files.get(position).name(), position);
    }
    List<FileInfo> ownFiles = new ArrayList<>();
    List<Use> made = new ArrayList<>(List.of(Use.of(whole.files(), byRecord, ownFiles)));
    List<Volume> volumes = new ArrayList<>();
    for (Volume volume : whole.volumes()) {
      List<String> ownNames = new ArrayList<>();
      made.add(Use.of(volume.files(), byName, ownNames));
      volumes.add(new Volume(volume.object(), ownNames));
    }
    return whole.with(
        ownFiles, volumes, Optional.of(new FileList(copies, checksum, List.of(), made)));
  }

  /**
   * Blocks. Undoes {@link #leaveOutOf}, or throws {@link MalformedException} if no copy is left.
   */
  Manifest fillIn(Manifest stored, ObjectStore store) throws IOException {
    Map<String, byte[]> found = store.getAll(copies);
    List<String> sound = new ArrayList<>();
    List<FileInfo> listed = List.of();
    for (String key : copies) {
      try {
        listed = decode(Slice.of(found.getOrDefault(key, new byte[0])));
        sound.add(key);
      } catch (MalformedException _) {
        LOG.warn(
            "region {}: {}, a copy of its list of files, is missing or damaged",
            stored.region(),
            key);
      }
    }
    if (sound.isEmpty()) {
      throw new MalformedException("a manifest's list of files is missing or damaged: " + copies);
    }
    List<String> names = listed.stream().map(FileInfo::name).toList();
    List<Volume> volumes = new ArrayList<>();
    for (Volume volume : stored.volumes()) {
      volumes.add(
          new Volume(volume.object(), uses.get(1 + volumes.size()).join(volume.files(), names)));
    }
    return stored.with(
        uses.getFirst().join(stored.files(), listed),
        List.copyOf(volumes),
        Optional.of(new FileList(List.copyOf(sound), checksum, listed, List.of())));
  }

  private List<FileInfo> decode(Slice bytes) {
    Content content = FORMAT.decode(bytes);
    if (checksumOf(bytes) != checksum) {
      throw new MalformedException("it is another list");
    }
    return content.files;
  }
}
