package io.skerry.query.protocol;

import io.skerry.base.bytes.ByteReader;
import io.skerry.base.bytes.ByteWriter;
import io.skerry.base.bytes.Slice;
import io.skerry.promql.model.QueryBudget;
import io.skerry.promql.pipeline.Partial;
import io.skerry.series.Labels;
import io.skerry.series.SeriesKey;
import java.util.ArrayList;
import java.util.List;
import java.util.SortedSet;
import java.util.TreeSet;
import java.util.function.ObjIntConsumer;
import java.util.stream.Stream;

/** The contents of answers. A chunk is a run of the entries that belong to its task. */
public final class Chunks {
  private Chunks() {}

  /** An entry of {@link ReadTask.Evaluate}. */
  public static void writePartial(int fragment, Partial partial, ByteWriter out) {
    out.writeVarInt(fragment);
    out.writeString(partial.labels().metric());
    out.writeSized(Slice.of(partial.labels().key()));
    out.writeVarInt(partial.nanos().length);
    writeDeltas(partial.nanos(), partial.nanos().length, out);
    out.writeVarInt(partial.values().length);
    for (double value : partial.values()) {
      out.writeLong(Double.doubleToRawLongBits(value));
    }
  }

  /** Hands on each such entry of a chunk as it is, with its fragment. */
  public static void forEachPartial(Slice chunk, ObjIntConsumer<Slice> action) {
    for (var in = new ByteReader(chunk); in.hasRemaining(); ) {
      int start = in.skip(0);
      int fragment = in.readVarInt();
      in.readSized();
      in.readSized();
      for (int times = in.readCount(); times > 0; times--) {
        in.readSignedVarLong();
      }
      in.skip(Double.BYTES * in.readCount());
      action.accept(new Slice(in.array(), start, in.skip(0) - start), fragment);
    }
  }

  /** The {@link Labels#key} of one such entry. */
  public static Slice keyOf(Slice partial) {
    var in = new ByteReader(partial);
    in.readVarInt();
    in.readSized();
    return in.readSized();
  }

  /**
   * The outputs of each fragment, ready for {@code Query.finish}. If the task had the fragments
   * several times over, each gets the outputs of all its copies. Empties the list of chunks.
   */
  public static List<List<Partial>> readPartials(
      List<Slice> chunks, int fragments, QueryBudget budget) {
    List<List<Partial>> outputs =
        Stream.<List<Partial>>generate(ArrayList::new).limit(fragments).toList();
    var names = new MetricNames(budget);
    while (!chunks.isEmpty()) {
      Slice chunk = chunks.removeLast();
      for (var in = new ByteReader(chunk); in.hasRemaining(); ) {
        int fragment = in.readVarInt() % fragments;
        Labels labels = Labels.wrap(names.share(in.readString()), in.readSized().toArray());
        int pointCount = in.readCount();
        long[] nanos = pointCount == 0 ? Partial.NO_NANOS : new long[pointCount];
        readDeltas(nanos, nanos.length, in);
        double[] values = new double[in.readCount()];
        for (int i = 0; i < values.length; i++) {
          values[i] = Double.longBitsToDouble(in.readLong());
        }
        var partial = new Partial(labels, nanos, values);
        budget.reserve(partial.heapBytes());
        outputs.get(fragment).add(partial);
      }
      budget.release(chunk.length());
    }
    return outputs;
  }

  /** An entry of {@link ReadTask.ListSeries}. */
  public static void writeLabels(SeriesKey key, ByteWriter out) {
    out.writeString(key.metric());
    out.writeVarInt(key.length());
    out.write(key.bytes(), key.offset(), key.length());
  }

  public static List<Labels> readLabels(Slice chunk) {
    List<Labels> series = new ArrayList<>();
    for (var in = new ByteReader(chunk); in.hasRemaining(); ) {
      series.add(Labels.wrap(in.readString(), in.readSized().toArray()));
    }
    return series;
  }

  /** The distinct entries of {@link ReadTask.ListLabels}, which are plain strings, in order. */
  public static SortedSet<String> readTexts(List<Slice> chunks, QueryBudget budget) {
    SortedSet<String> texts = new TreeSet<>(Labels::compareText);
    for (Slice chunk : chunks) {
      for (var in = new ByteReader(chunk); in.hasRemaining(); ) {
        String text = in.readString();
        if (texts.add(text)) {
          budget.reserve(80 + text.length());
        }
      }
    }
    return texts;
  }

  /** Differences of differences, which take one byte when points are evenly spaced. */
  static void writeDeltas(long[] nanos, int count, ByteWriter out) {
    long previous = 0;
    long gap = 0;
    for (int i = 0; i < count; i++) {
      out.writeSignedVarLong(nanos[i] - previous - gap);
      gap = i == 0 ? 0 : nanos[i] - previous;
      previous = nanos[i];
    }
  }

  static void readDeltas(long[] nanos, int count, ByteReader in) {
    long previous = 0;
    long gap = 0;
    for (int i = 0; i < count; i++) {
      nanos[i] = previous + gap + in.readSignedVarLong();
      gap = i == 0 ? 0 : nanos[i] - previous;
      previous = nanos[i];
    }
  }
}
