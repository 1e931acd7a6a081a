package io.skerry.gateway;

import io.skerry.rows.RoutedRows;
import java.util.ArrayList;
import java.util.List;
import java.util.SortedMap;
import java.util.TreeMap;

/**
 * Divides a write of which one region would get more than a log entry holds, if its rows
 * {@linkplain RoutedRows#divisiblePast allow} that. Only OTLP's do: each bucket of a histogram
 * repeats the resource's labels, so a body of 800 KiB can become 75 MiB. The write is still
 * admitted and answered whole, but that region stores its rows as several batches, in their order.
 * Every other region's stay one batch, in the first piece. The {@link Retransmitter} paces them.
 */
final class WritePieces {
  /** A piece is this fraction of the largest batch, so that the node works in small steps. */
  private static final int PIECES_PER_BATCH = 6;

  /** Neighbouring places of one region, and the sum of their rows' weights. */
  record Span(int firstPlace, int endPlace, int weight) {}

  private WritePieces() {}

  /** For each piece its regions' spans, or none if the write's rows may not be divided. */
  static List<SortedMap<Integer, Span>> of(PackedRows packed) {
    if (packed.rows().batchBytesMax() == RoutedRows.UNDIVIDED) {
      return List.of();
    }
    List<SortedMap<Integer, Span>> pieces = new ArrayList<>();
    for (int run = 0, next; run < packed.runs(); run = next) {
      for (next = run + 1; next < packed.runs() && packed.region(next) == packed.region(run); ) {
        next++;
      }
      List<Span> spans = divide(packed, packed.firstPlace(run), packed.firstPlace(next));
      for (int index = 0; index < spans.size(); index++) {
        if (index == pieces.size()) {
          pieces.add(new TreeMap<>());
        }
        pieces.get(index).put(packed.region(run), spans.get(index));
      }
    }
    return pieces;
  }

  private static List<Span> divide(PackedRows packed, int first, int end) {
    RoutedRows rows = packed.rows();
    List<Span> spans = new ArrayList<>();
    long allBytes = 0;
    int allWeight = 0;
    for (int place = first, start = first, bytes = 0, weight = 0; place < end; place++) {
      bytes += rows.spelledBytes(packed.row(place));
      weight += rows.weight(packed.row(place));
      if (bytes >= rows.batchBytesMax() / PIECES_PER_BATCH || place == end - 1) {
        spans.add(new Span(start, place + 1, weight));
        allBytes += bytes;
        allWeight += weight;
        start = place + 1;
        bytes = 0;
        weight = 0;
      }
    }
    return allBytes > rows.batchBytesMax() ? spans : List.of(new Span(first, end, allWeight));
  }
}
