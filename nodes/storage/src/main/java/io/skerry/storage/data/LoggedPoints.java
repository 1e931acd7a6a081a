package io.skerry.storage.data;

import io.skerry.base.Spelling;
import io.skerry.base.bytes.ByteWriter;
import io.skerry.base.bytes.Slice;
import io.skerry.base.cluster.ClusterSpec;
import io.skerry.base.env.ObjectStore;
import io.skerry.logclient.Checkpoint;
import io.skerry.logclient.ManifestKey;
import io.skerry.lsm.BufferSnapshot;
import io.skerry.lsm.Erasures;
import io.skerry.lsm.FileStore;
import io.skerry.lsm.SeriesTable;
import io.skerry.lsm.Volumes;
import io.skerry.lsm.WriteBuffer;
import io.skerry.lsm.migration.MalformedRows;
import io.skerry.rows.DeltaRows;
import io.skerry.rows.DeltaRowsWriter;
import io.skerry.rows.Digests;
import io.skerry.rows.NumberedTexts;
import io.skerry.rows.ReplicaMarks;
import io.skerry.rows.Spellings;
import io.skerry.rows.migration.BatchUnpacker;
import io.skerry.series.SeriesKey;
import io.skerry.series.retention.Cutoffs;
import io.skerry.storage.manifest.KeptTables;
import io.skerry.storage.manifest.Manifest;
import io.skerry.storage.manifest.StoredRegion;
import io.skerry.storage.manifest.StoredTable;
import io.skerry.write.PartEntry;
import java.io.IOException;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.HashSet;
import java.util.List;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Turns a region's log entries into points outside a storage node, for an export. */
public final class LoggedPoints {
  private static final Logger LOG = LoggerFactory.getLogger(LoggedPoints.class);
  private static final long BUFFER_BYTES = 64 << 20;

  /** A later manifest, whose numbers may still be those of entries that have lost their own. */
  private record Lender(Manifest manifest, Optional<SeriesTable> table) {}

  private final Digests hasher = new Digests(0);
  private KeyDictionaryReader numbers = new KeyDictionaryReader(hasher);
  private final PartEntry part = new PartEntry();
  private final ResendWatermarks marks;
  private final Consumer<BufferSnapshot> sink;
  private final FileStore files;
  private final Manifest latest;
  private final Spellings spellings;

  private LineSpellings ofLastBatch = new LineSpellings();
  private final List<Lender> lenders = new ArrayList<>();
  private final BitSet keysInBatch = new BitSet();

  /** The series of which the batch has a replica's rows. */
  private final Set<Slice> replicatedInBatch = new HashSet<>();

  private @Nullable WriteBuffer buffer;
  private long last;
  private boolean whole = true;
  private boolean ranked;

  /**
   * Blocks.
   *
   * @param checkpoint the one that the entries follow
   * @param sink gets the points in batches, of which a later one wins
   */
  public LoggedPoints(
      ObjectStore store,
      ClusterSpec cluster,
      int region,
      Checkpoint checkpoint,
      Consumer<BufferSnapshot> sink)
      throws IOException {
    this.sink = sink;
    // The names should be those of the region as it goes on, whatever the log knew of them.
    Checkpoint newest =
        StoredRegion.of(cluster, region)
            .newest(store)
            .map(ManifestKey::checkpoint)
            .orElse(checkpoint);
    files = FileStore.forOneJob(store);
    latest = Manifest.loadIfStored(store, region, newest);
    spellings = new Spellings(latest.spellings(), _ -> {});
    Manifest manifest = Manifest.loadIfStored(store, region, checkpoint);
    marks = new ResendWatermarks(manifest.marks());
    Optional<SeriesTable> own = manifest.loadTable(store, hasher, _ -> {});
    own.ifPresent(table -> numbers.loadTable(table, manifest.table().orElseThrow().state()));
    if (own.isEmpty() && checkpoint.version() > 0) {
      List<Manifest> others = new ArrayList<>(KeptTables.of(store, region));
      others.add(latest);
      for (Manifest other : others) {
        lenders.add(new Lender(other, other.loadTable(store, hasher, _ -> {})));
      }
    }
    numbers.load(manifest.definitions());
    last = checkpoint.sequence();
  }

  /** Takes a lender's numbers if the entry names them, or their checksum. Says whether it does. */
  private boolean borrowFrom(Lender lender) {
    if (!part.usesTable()) {
      KeyDictionaryReader provisional = new KeyDictionaryReader(hasher);
      provisional.load(lender.manifest.definitions());
      numbers = provisional.endBefore(part) ? numbers : provisional;
      return !numbers.endBefore(part);
    } else if (lender.table.isEmpty()) {
      return false;
    }
    var all = new StoredTable.Prefix(lender.table.get(), lender.table.get().count());
    for (StoredTable.State state : lender.manifest.table().orElseThrow().states()) {
      if (state.numbering() == part.numbering()) {
        numbers.loadTable(all.copy(state.count(), hasher), state);
        return true;
      } else if (part.table() == all.table().startedBy()
          && numbers.adopt(all.copy(state.count(), hasher), part)) {
        return true;
      }
    }
    return false;
  }

  /**
   * The measurement of the lines in a series of the last batch, or an empty text. The running
   * region may have given the names otherwise.
   */
  public String spellingOf(SeriesKey stored) {
    return Spelling.measurement(ofLastBatch.of(stored), stored.metric());
  }

  /** Takes the next entry that is left. */
  public void add(Slice entry, long sequence) {
    if (sequence > last + 1) {
      numbers.onEntryLost();
      whole = false;
    }
    last = sequence;
    part.reset(entry);
    if (numbers.endBefore(part) && !part.restartsNumbers()) {
      var _ = lenders.stream().anyMatch(this::borrowFrom);
    }
    numbers.learn(part, sequence);
    whole &= numbers.whole();
    if (numbers.adrift()
        || !part.isPart()
        || !marks.advance(part.slot(), part.generation(), part.cut())) {
      return;
    }
    Slice rows =
        part.numbered() ? numbers.readable(part.rows()) : new BatchUnpacker().unpack(part.rows());
    SeriesTable table = Objects.requireNonNull(numbers.table());
    if (buffer != null && (!buffer.table().equals(table) || (part.isRanked() && !ranked))) {
      flush();
    }
    ranked |= part.isRanked();
    if (ranked) {
      append(table, rows);
    } else if (part.numbered()) {
      appendNumbered(table, rows);
    } else if (rows.length() > 0) {
      openBuffer(table).append(rows);
    }
    if (buffer != null && buffer.memoryBytes() >= BUFFER_BYTES) {
      flush();
    }
  }

  /**
   * Ends the batch before a series would have both a replica's rows and corrections in it. Which of
   * them wins below format level 6 depends on flushed points too, so an import must get them in
   * their order.
   */
  private void appendNumbered(SeriesTable table, Slice rows) {
    DeltaRows row = new DeltaRows();
    DeltaRowsWriter run = new DeltaRowsWriter();
    ByteWriter values = new ByteWriter();
    for (row.reset(rows.array(), rows.offset(), rows.length()); row.next(); ) {
      while (!admit(table.texts(), numbers.tableNumbers().applyAsInt(row.key()))) {
        append(table, run.finish());
        flush();
      }
      int from = values.size();
      row.readValues(values);
      run.add(row.schema(), row.key(), row.nanos(), values.array(), from, values.size());
    }
    append(table, run.finish());
  }

  /** Notes that the batch has a key, unless it has the other kind of key of that series. */
  private boolean admit(NumberedTexts texts, int number) {
    if (keysInBatch.get(number) || !texts.mayBeKey(number)) {
      return true;
    }
    Slice key = texts.text(number, new ByteWriter(0));
    Slice series = ReplicaMarks.seriesOf(key);
    Slice mark = key.slice(series.length(), key.length() - series.length());
    if (mark.length() == 0 && replicatedInBatch.contains(series)) {
      return false;
    } else if (mark.length() > 0 && !ReplicaMarks.isClaim(mark)) {
      int unmarked = texts.tryFind(series);
      if (unmarked >= 0 && keysInBatch.get(unmarked)) {
        return false;
      }
      replicatedInBatch.add(series);
    }
    keysInBatch.set(number);
    return true;
  }

  private void append(SeriesTable table, Slice rows) {
    if (rows.length() > 0) {
      openBuffer(table).append(numbers.tableNumbers(), rows);
    }
  }

  private WriteBuffer openBuffer(SeriesTable table) {
    if (buffer == null) {
      buffer = new WriteBuffer(table, table.heapBytes(), spellings);
    }
    buffer.onTableGrown();
    return buffer;
  }

  /** Gives the last batch, and says whether every write up to a sequence could be read. */
  public boolean finish(long lastSequence) {
    flush();
    return whole && last >= lastSequence;
  }

  private void flush() {
    keysInBatch.clear();
    replicatedInBatch.clear();
    if (buffer != null) {
      BufferSnapshot batch = ranked ? buffer.freeze() : buffer.freeze().asOrdered();
      MalformedRows rows = buffer.setAside();
      if (rows != null) {
        LOG.error("region {}: {}", latest.region(), rows.describe());
      }
      var erasures = new Erasures(Cutoffs.NONE, latest.tombstones());
      files.decideNames(latest.files(), Volumes.NONE, List.of(batch), erasures, _ -> true);
      ofLastBatch = new LineSpellings();
      batch.spellings(ofLastBatch::add);
      sink.accept(batch);
      buffer = null;
    }
  }
}
