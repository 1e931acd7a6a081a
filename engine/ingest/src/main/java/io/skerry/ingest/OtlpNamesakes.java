package io.skerry.ingest;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.skerry.base.bytes.ByteWriter;
import io.skerry.base.bytes.Slice;
import io.skerry.rows.Partitioner;

/**
 * Finds two metrics of one service and scope that get one name, anywhere in a request. Their labels
 * may differ, so the sender is warned and no point is left out.
 */
final class OtlpNamesakes {
  /** As many as a request can hold at 64 bytes a metric. Further ones are not compared. */
  private static final int NAMES_MAX = 1 << 17;

  /** By a hash of the service, scope and name, a hash of the name as it was first sent. */
  private final TextTable firstSent = new TextTable();

  private final ByteWriter entry = new ByteWriter();
  private long service;
  private long scope;
  private String warning = "";

  void beginService(String namespace, String name, String instance) {
    service = hash(String.join("\n", namespace, name, instance));
  }

  void beginScope(Slice name) {
    scope = 31 * service + hash(name);
  }

  /** Takes a metric of the current scope, and the names of its series. */
  void add(Slice sent, Iterable<String> names) {
    int spelling = (int) hash(sent) & Integer.MAX_VALUE;
    for (String name : names) {
      if (!warning.isEmpty() || firstSent.size() == NAMES_MAX) {
        return;
      }
      entry.reset();
      entry.writeLong(31 * scope + hash(name));
      int place = firstSent.entryOf(entry.slice());
      if (firstSent.get(place) == TextTable.ABSENT) {
        firstSent.set(place, spelling);
      } else if (firstSent.get(place) != spelling) {
        warning =
            ("metric %s and another of its service and scope both become %s. Where their labels are"
                    + " the same, they share a series, so give one another name")
                .formatted(OtlpAttributes.string(sent), name);
      }
    }
  }

  /** Of the first such pair, or an empty text. */
  String warning() {
    return warning;
  }

  private static long hash(String text) {
    return hash(Slice.of(text.getBytes(UTF_8)));
  }

  private static long hash(Slice text) {
    return Partitioner.hash(text.array(), text.offset(), text.length());
  }
}
