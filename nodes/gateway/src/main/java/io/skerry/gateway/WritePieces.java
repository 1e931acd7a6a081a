package io.skerry.gateway;

import io.skerry.rows.RoutedRows;
import java.util.ArrayList;
import java.util.List;
import java.util.SortedMap;
import java.util.TreeMap;

/**
 * Divides a write of which one region would get more than a log entry holds. Parsers refuse any but
 * OTLP's, whose sender cannot foresee that: each bucket of an OTLP histogram repeats the resource's
 * labels, so a body of 800 KiB can become 75 MiB. The write is still admitted and answered whole,
 * but that region stores its rows as several batches, in their order. Every other region's stay one
 * batch, in the first piece.
 */
final class WritePieces {
  /** So that other writes to the node pass between them. */
  private static final int PIECE_BYTES = 8 << 20;

  /** Neighbouring places of one region, and the sum of their rows' weights. */
  record Span(int firstPlace, int endPlace, int weight) {}

  private WritePieces() {}

  /** For each piece its regions' spans, or none if the write needs no dividing. */
  static List<SortedMap<Integer, Span>> of(PackedRows packed) {
    List<SortedMap<Integer, Span>> pieces = new ArrayList<>();
    if (mayBeTooLarge(packed)) {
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
    }
    return pieces.size() > 1 ? pieces : List.of();
  }

  /** A row weighs over a quarter of its size spelled out, so nearly no write's rows are read. */
  private static boolean mayBeTooLarge(PackedRows packed) {
    long weight = 0;
    for (int run = 0; run < packed.runs(); run++) {
      weight += packed.weight(run);
    }
    return 4 * weight > RoutedRows.BATCH_BYTES_MAX;
  }

  private static List<Span> divide(PackedRows packed, int first, int end) {
    RoutedRows rows = packed.rows();
    List<Span> spans = new ArrayList<>();
    long allBytes = 0;
    int allWeight = 0;
    for (int place = first, start = first, bytes = 0, weight = 0; place < end; place++) {
      bytes += rows.spelledBytes(packed.row(place));
      weight += rows.weight(packed.row(place));
      if (bytes >= PIECE_BYTES || place == end - 1) {
        spans.add(new Span(start, place + 1, weight));
        allBytes += bytes;
        allWeight += weight;
        start = place + 1;
        bytes = 0;
        weight = 0;
      }
    }
    return allBytes > RoutedRows.BATCH_BYTES_MAX ? spans : List.of(new Span(first, end, allWeight));
  }
}
