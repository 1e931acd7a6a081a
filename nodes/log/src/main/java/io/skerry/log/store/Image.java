package io.skerry.log.store;

import io.skerry.base.bytes.Slice;
import io.skerry.log.state.Command;
import io.skerry.log.state.Entry;
import io.skerry.log.state.Snapshot;
import java.util.List;
import java.util.Set;
import java.util.TreeSet;

/**
 * Every topic on a node as it was when a segment began.
 *
 * @param nextBatch the number of the first batch to replay
 */
record Image(long nextBatch, List<Topic> topics) {
  /**
   * One replica.
   *
   * @param unapplied the entries after the snapshot
   */
  record Topic(
      Floors floors, long term, boolean whole, Snapshot snapshot, List<Located> unapplied) {
    Topic withFloors(Floors higher) {
      return new Topic(higher, term, whole, snapshot, unapplied);
    }

    private Topic withoutAppends() {
      return new Topic(
          floors, term, whole, snapshot, unapplied.stream().map(Located::withoutAppends).toList());
    }
  }

  /** An entry, and the offset at which its record ends in its segment. */
  record Located(long segment, int end, Entry entry) {
    private static final Command LEFT_OUT = new Command.Records(Slice.EMPTY);

    private Located withoutAppends() {
      return entry.command() instanceof Command.Appends
          ? new Located(segment, end, new Entry(entry.term(), LEFT_OUT))
          : this;
    }

    boolean lacksAppends() {
      return entry.command().equals(LEFT_OUT);
    }
  }

  /** A start from this one reads the unapplied entries' appends from their segments. */
  Image withoutAppends() {
    return new Image(nextBatch, topics.stream().map(Topic::withoutAppends).toList());
  }

  /** About how much the unapplied entries add to the index file. */
  long unappliedBytes() {
    return topics.stream()
        .flatMap(topic -> topic.unapplied.stream())
        .mapToLong(located -> located.entry.weight())
        .sum();
  }

  /** The segments that the unapplied entries will be read from, once they are applied. */
  Set<Long> segmentsAwaited() {
    Set<Long> segments = new TreeSet<>();
    topics.forEach(topic -> topic.unapplied.forEach(entry -> segments.add(entry.segment)));
    return segments;
  }
}
