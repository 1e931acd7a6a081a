package io.skerry.lsm.file;

import io.skerry.lsm.coding.Column;
import io.skerry.series.ByteKeyTable;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.BitSet;
import java.util.List;
import java.util.TreeSet;

/**
 * Merges files into one, a series at a time. It holds at most a chunk of each input, however long
 * the series is.
 */
public final class FileMerge {
  /** A file to merge. */
  public record Input(FileIndex index, PageSource pages) {}

  private final long retainFromNanos;
  private final List<Reader> readers = new ArrayList<>();
  private final FileWriter output;
  private final Reader[] active;
  private int activeCount;
  private Column pending = new Column();
  private Column spare = new Column();

  /** Merges files given oldest first, without the points before {@code retainFromNanos}. */
  public static FileImage merge(List<Input> inputs, long retainFromNanos) {
    return new FileMerge(inputs, retainFromNanos).run();
  }

  private FileMerge(List<Input> inputs, long retainFromNanos) {
    this.retainFromNanos = retainFromNanos;
    ByteKeyTable keys = new ByteKeyTable();
    for (Input input : inputs) {
      readers.add(new Reader(input, keys, retainFromNanos));
    }

    output = new FileWriter(PackedKeys.of(keys));
    int[] rankOfKey = new int[keys.size()];
    for (int rank = 0; rank < keys.size(); rank++) {
      rankOfKey[output.keyAtRank(rank)] = rank;
    }
    readers.forEach(reader -> reader.renumber(rankOfKey));
    active = new Reader[readers.size()];
  }

  private FileImage run() {
    TreeSet<String> metrics = new TreeSet<>();
    readers.forEach(reader -> metrics.addAll(reader.index.metrics().keySet()));
    for (String name : metrics) {
      int metric = output.metricNumber(name);
      readers.forEach(reader -> reader.start(name));
      for (int rank = nextRank(); rank != ChunkCursor.END; rank = nextRank()) {
        mergeSeries(metric, rank);
      }
    }
    return output.finish();
  }

  /** Finds the lowest key that any reader is at, and makes those readers the active ones. */
  private int nextRank() {
    int lowest = ChunkCursor.END;
    for (Reader reader : readers) {
      if (reader.rank < lowest) {
        lowest = reader.rank;
        activeCount = 0;
      }
      if (reader.rank == lowest && lowest != ChunkCursor.END) {
        active[activeCount++] = reader;
      }
    }
    return lowest;
  }

  /**
   * Takes the series in slices of time. Only a full chunk can have another after it, so all points
   * up to the earliest end of a full chunk are in the chunks at hand.
   */
  private void mergeSeries(int metric, int rank) {
    pending.clear();
    long from = retainFromNanos;
    while (true) {
      long to = Long.MAX_VALUE;
      for (int index = 0; index < activeCount; index++) {
        Reader reader = active[index];
        if (reader.rank == rank && reader.isFull()) {
          to = Math.min(to, reader.maxNanos());
        }
      }
      for (int index = 0; index < activeCount; index++) {
        if (active[index].rank == rank) {
          active[index].take(from, to, pending);
        }
      }
      pending.resolve();
      if (to == Long.MAX_VALUE) {
        output.addPoints(metric, rank, pending, pending.size());
        return;
      }
      writeFullChunks(metric, rank);
      from = to + 1;
    }
  }

  private void writeFullChunks(int metric, int rank) {
    int count = pending.size() - pending.size() % Column.CHUNK_POINTS;
    output.addPoints(metric, rank, pending, count);
    Column rest = spare;
    rest.clear();
    for (int index = count; index < pending.size(); index++) {
      rest.addFrom(pending, index);
    }
    spare = pending;
    pending = rest;
  }

  /** One input's place in the current metric. It passes over chunks that have expired whole. */
  private static final class Reader {
    final FileIndex index;

    /** The output's rank for the current chunk's key. */
    int rank;

    private final ChunkReader chunks;
    private final long retainFromNanos;
    private final int[] outputKeys;
    private ChunkCursor cursor;

    Reader(Input input, ByteKeyTable keys, long retainFromNanos) {
      index = input.index();

      chunks = new ChunkReader(index, input.pages());
      cursor = chunks.cursor(Blocks.NONE);
      this.retainFromNanos = retainFromNanos;
      outputKeys = new int[index.keyCount()];
      KeyIndex keyIndex = new KeyIndex(index, input.pages());
      BitSet live = liveKeys();
      for (int key = live.nextSetBit(0); key >= 0; key = live.nextSetBit(key + 1)) {
        StringCursor bytes = keyIndex.key(key);
        outputKeys[key] = keys.intern(bytes.bytes(), 0, bytes.length());
      }
    }

    /** The keys with a point left, so that those of series long gone do not pile up. */
    private BitSet liveKeys() {
      BitSet live = new BitSet();
      if (index.runs().earliestEndNanos() >= retainFromNanos) {
        live.set(0, outputKeys.length);
        return live;
      }
      for (String metric : index.metrics().keySet()) {
        for (start(metric); cursor.key() != ChunkCursor.END; advance()) {
          live.set(cursor.key());
        }
      }
      return live;
    }

    void renumber(int[] rankOfKey) {
      if (rankOfKey.length > 0) {
        Arrays.setAll(outputKeys, key -> rankOfKey[outputKeys[key]]);
      }
    }

    void start(String metric) {
      cursor = chunks.cursor(index.metrics().getOrDefault(metric, Blocks.NONE));
      advance();
    }

    private void advance() {
      do {
        cursor.next();
      } while (cursor.key() != ChunkCursor.END && maxNanos() < retainFromNanos);
      rank = cursor.key() == ChunkCursor.END ? ChunkCursor.END : outputKeys[cursor.key()];
    }

    boolean isFull() {
      return cursor.times().count() == Column.CHUNK_POINTS;
    }

    long maxNanos() {
      return cursor.times().maxNanos();
    }

    /** Appends the chunk's points in a range, and moves on if it has none later. */
    void take(long from, long to, Column into) {
      if (cursor.times().minNanos() <= to) {
        chunks.read(cursor.run(), cursor.valuesBit(), from, to, into);
      }
      if (maxNanos() <= to) {
        advance();
      }
    }
  }
}
