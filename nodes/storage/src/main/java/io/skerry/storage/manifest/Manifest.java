package io.skerry.storage.manifest;

import io.skerry.base.bytes.ByteReader;
import io.skerry.base.bytes.Bytes;
import io.skerry.base.bytes.MalformedException;
import io.skerry.base.bytes.Slice;
import io.skerry.base.codec.StoredFormat;
import io.skerry.base.env.ObjectStore;
import io.skerry.base.format.Since;
import io.skerry.logclient.Checkpoint;
import io.skerry.logclient.ManifestKey;
import io.skerry.logclient.Origin;
import io.skerry.lsm.FileInfo;
import io.skerry.lsm.SeriesTable;
import io.skerry.lsm.SharedSelectors;
import io.skerry.lsm.Tombstones;
import io.skerry.lsm.Volume;
import io.skerry.rows.Digests;
import io.skerry.storage.migration.EarlierManifest;
import java.io.IOException;
import java.nio.file.NoSuchFileException;
import java.util.HashSet;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.function.Consumer;

/**
 * A region as of one entry of its log. It counts only once a committed checkpoint names it.
 *
 * @param files of two values for one point, that of the later file wins
 * @param definitions the provisional numbers that later entries may use; none unless it was frozen
 *     in mid-replay
 * @param tombstones with {@code files}, {@code rules} and {@code nextSerial}, the region's {@link
 *     FileSet}
 * @param spellings see {@link io.skerry.rows.Spellings}
 * @param list where some of the {@code files} are stored. In memory that has them all
 * @param table empty if later entries need none
 */
public record Manifest(
    int region,
    long sequence,
    List<FileInfo> files,
    List<Mark> marks,
    Slice definitions,
    Tombstones tombstones,
    RulePurge.Progress rules,
    @Since(4) Slice spellings,
    @Since(4) int nextSerial,
    @Since(4) List<Volume> volumes,
    @Since(4) Optional<FileList> list,
    @Since(4) Optional<StoredTable> table) {
  private static final StoredFormat<Manifest> FORMAT =
      StoredFormat.of("skerry-manifest", 3, Manifest.class);

  private static final int LARGE_BYTES = 256 << 10;
  private static final Object DECODING_LARGE = new Object();

  private static final StoredFormat<Traced> TRACED_FORMAT =
      StoredFormat.of("skerry-manifest", 4, Traced.class);

  @Since(3)
  record Traced(Manifest manifest, Origin origin) {}

  /** A manifest with no deletes, after which the region's numbers start again. */
  public Manifest(int region, long sequence, List<FileInfo> files, List<Mark> marks) {
    this(
        region,
        sequence,
        files,
        marks,
        Slice.EMPTY,
        Tombstones.NONE,
        RulePurge.Progress.NONE,
        Slice.EMPTY,
        0,
        List.of(),
        Optional.empty(),
        Optional.empty());
  }

  public FileSet fileSet() {
    return new FileSet(files, tombstones, rules, nextSerial);
  }

  public Manifest with(FileSet set) {
    return new Manifest(
        region,
        sequence,
        set.files(),
        marks,
        definitions,
        set.tombstones(),
        set.rules(),
        spellings,
        set.nextSerial(),
        volumes,
        list,
        table);
  }

  public Manifest with(
      List<FileInfo> newFiles, List<Volume> newVolumes, Optional<FileList> newList) {
    return new Manifest(
        region,
        sequence,
        newFiles,
        marks,
        definitions,
        tombstones,
        rules,
        spellings,
        nextSerial,
        newVolumes,
        newList,
        table);
  }

  Manifest withoutTable() {
    return new Manifest(
        region,
        sequence,
        files,
        marks,
        definitions,
        tombstones,
        rules,
        spellings,
        nextSerial,
        volumes,
        list,
        Optional.empty());
  }

  /** One with its provisional numbers and the given table, and nothing else. */
  Manifest numbersOnly(Optional<StoredTable> kept) {
    return new Manifest(
        region,
        sequence,
        List.of(),
        List.of(),
        definitions,
        Tombstones.NONE,
        RulePurge.Progress.NONE,
        Slice.EMPTY,
        0,
        List.of(),
        Optional.empty(),
        kept);
  }

  static Manifest decodeUntraced(Slice bytes) {
    return FORMAT.decode(bytes);
  }

  /** The keys of all that it names. */
  public Set<String> objects() {
    Set<String> keys = new LinkedHashSet<>();
    files.forEach(file -> keys.add(file.name()));
    volumes.forEach(volume -> keys.add(volume.name()));
    list.ifPresent(stored -> keys.addAll(stored.copies()));
    keys.addAll(tableObjects());
    return keys;
  }

  /** Serials that are only positions are not stored, so that the bytes are those of level 3. */
  private Manifest asStored() {
    return nextSerial > 0
        ? list.map(stored -> stored.leaveOutOf(this)).orElse(this)
        : with(new FileSet(files.stream().map(FileInfo::unplaced).toList(), tombstones, rules, 0));
  }

  /** Blocks. */
  private Manifest filledIn(ObjectStore store) throws IOException {
    return list.isEmpty() ? this : list.get().fillIn(this, store);
  }

  private Manifest asLoaded() {
    return nextSerial > 0 ? this : with(FileSet.byPosition(files, tombstones, rules));
  }

  /** The objects that hold its table. */
  public List<String> tableObjects() {
    return table.map(StoredTable::objects).orElse(List.of());
  }

  /** The folders of its files. They may be other regions', since regions can share files. */
  public List<String> folders() {
    return files.stream()
        .map(file -> file.name().substring(0, file.name().lastIndexOf('/') + 1))
        .distinct()
        .toList();
  }

  /** Blocks. The files that a store lacks. */
  public List<FileInfo> missingFrom(ObjectStore store) throws IOException {
    Set<String> stored = new HashSet<>();
    for (String folder : folders()) {
      stored.addAll(store.list(folder));
    }
    return files.stream().filter(file -> !stored.contains(file.name())).toList();
  }

  public Manifest withMarks(List<Mark> others) {
    return new Manifest(
        region,
        sequence,
        files,
        others,
        definitions,
        tombstones,
        rules,
        spellings,
        nextSerial,
        volumes,
        list,
        table);
  }

  /** The first manifest of a child, given its parent's last. */
  public Manifest inheritedBy(int child) {
    return new Manifest(
        child,
        0,
        files,
        marks,
        Slice.EMPTY,
        tombstones,
        rules,
        spellings,
        nextSerial,
        volumes,
        Optional.empty(),
        Optional.empty());
  }

  public static Manifest empty(int region) {
    return new Manifest(region, 0, List.of(), List.of());
  }

  /** An equal manifest, with the node's copies of its deletes. */
  public Manifest sharing(SharedSelectors shared) {
    return new Manifest(
        region,
        sequence,
        files,
        marks,
        definitions,
        shared.share(tombstones),
        rules,
        spellings,
        nextSerial,
        volumes,
        list,
        table);
  }

  /** Blocks. */
  public static Manifest load(ObjectStore store, int region, Checkpoint checkpoint)
      throws IOException {
    return decode(fetch(store, checkpoint), region, checkpoint).filledIn(store);
  }

  /**
   * Blocks. Every manifest spells out its pending deletes, which take many times their bytes once
   * decoded. So a node that opens many regions at once decodes the large ones in turn.
   */
  public static Manifest load(
      ObjectStore store, int region, Checkpoint checkpoint, SharedSelectors shared)
      throws IOException {
    Slice bytes = fetch(store, checkpoint);
    if (bytes.length() < LARGE_BYTES) {
      return decode(bytes, region, checkpoint).sharing(shared).filledIn(store);
    }
    Manifest stored;
    synchronized (DECODING_LARGE) {
      stored = decode(bytes, region, checkpoint).sharing(shared);
    }
    return stored.filledIn(store);
  }

  /** Blocks. An empty one if there is none, or it is lost or damaged. */
  public static Manifest loadIfStored(ObjectStore store, int region, Checkpoint checkpoint)
      throws IOException {
    try {
      return checkpoint.version() == 0 ? empty(region) : load(store, region, checkpoint);
    } catch (NoSuchFileException | MalformedException _) {
      return empty(region);
    }
  }

  /** Blocks. Empty if it has none, or if it has told {@code onLoss} what the store has lost. */
  public Optional<SeriesTable> loadTable(ObjectStore store, Digests hasher, Consumer<String> onLoss)
      throws IOException {
    try {
      return table.isEmpty()
          ? Optional.empty()
          : Optional.of(table.get().load(store, hasher, null, _ -> {}));
    } catch (MalformedException loss) {
      onLoss.accept(String.valueOf(loss.getMessage()));
      return Optional.empty();
    }
  }

  /** Blocks. Empty if the manifest does not say. */
  static Optional<Origin> originOf(ObjectStore store, Checkpoint checkpoint) throws IOException {
    return traced(fetch(store, checkpoint)).map(Traced::origin);
  }

  private static Optional<Traced> traced(Slice bytes) {
    return Optional.of(bytes).filter(TRACED_FORMAT::isNamedBy).map(TRACED_FORMAT::decode);
  }

  /** Blocks. */
  public Manifest save(ObjectStore store, String key, Origin origin) throws IOException {
    store.put(key, TRACED_FORMAT.encode(new Traced(asStored(), origin)));
    return this;
  }

  /** The same as of a later entry, so that those up to there are never replayed. */
  Manifest skippingTo(long later) {
    Optional<StoredTable> kept = later > sequence ? table.map(StoredTable::withHoles) : table;
    return new Manifest(
        region,
        later,
        files,
        marks,
        Slice.EMPTY,
        tombstones,
        rules,
        spellings,
        nextSerial,
        volumes,
        list,
        kept);
  }

  private static Slice fetch(ObjectStore store, Checkpoint checkpoint) throws IOException {
    String key = checkpoint.key();
    byte[] bytes = store.get(key).orElseThrow(() -> new NoSuchFileException(key));
    if (isOfLaterRelease(bytes)) {
      throw new IOException(
          key + " is of a later version than this release reads. Use the newer release");
    }
    return Slice.of(bytes);
  }

  /** Such a manifest is sound, so nobody may go on without it as they may after damage. */
  private static boolean isOfLaterRelease(byte[] bytes) {
    try {
      ByteReader in = new ByteReader(Slice.of(bytes));
      int length = bytes.length - Integer.BYTES;
      return in.readString().equals(TRACED_FORMAT.name())
          && in.readVarInt() > TRACED_FORMAT.version()
          && Bytes.crc32c(bytes, 0, length) == Bytes.getInt(bytes, length);
    } catch (MalformedException _) {
      return false;
    }
  }

  private static Manifest decode(Slice bytes, int region, Checkpoint checkpoint) {
    Manifest manifest =
        EarlierManifest.decode(bytes)
            .map(old -> new Manifest(old.region(), old.sequence(), old.files(), old.marks()))
            .or(() -> traced(bytes).map(Traced::manifest))
            .orElseGet(() -> FORMAT.decode(bytes))
            .asLoaded();
    // A forced recovery may have the region go on from a later entry.
    boolean skips = checkpoint.origin().isPresent() && manifest.sequence < checkpoint.sequence();
    long expected =
        skips
            ? ManifestKey.parse(checkpoint.key())
                .map(ManifestKey::sequence)
                .orElse(manifest.sequence)
            : checkpoint.sequence();
    if (manifest.region != region || manifest.sequence != expected) {
      throw new MalformedException(
          checkpoint.key() + " is not the manifest that its checkpoint describes");
    }
    return skips ? manifest.skippingTo(checkpoint.sequence()) : manifest;
  }

  /** Blocks. */
  public Manifest save(ObjectStore store, String key) throws IOException {
    store.put(key, FORMAT.encode(asStored()));
    return this;
  }
}
