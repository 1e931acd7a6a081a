package io.skerry.log.store;

import io.skerry.base.bytes.ByteReader;
import io.skerry.log.state.Position;
import java.util.HashMap;
import java.util.Map;
import java.util.Optional;

/**
 * Finds where each topic's log ends in a journal with unreadable pages. An entry or a snapshot
 * replaces whatever lay at or after it, so one behind the last such page settles that.
 */
final class JournalEnds {
  private final Map<Integer, Position> ends = new HashMap<>();
  private final long firstBatch;

  JournalEnds(long firstBatch) {
    this.firstBatch = firstBatch;
  }

  /** Takes in the next segment, whose last unreadable page ends at an offset; 0 if it has none. */
  void scan(byte[] bytes, long generation, long readableFrom) {
    if (readableFrom > 0) {
      ends.clear();
    }
    for (int at = Math.toIntExact(readableFrom); at < bytes.length; ) {
      BatchHeader header =
          BatchHeader.soundAt(bytes, at, generation, firstBatch, Remnants.MAX_LOST_BATCHES);
      if (header == null) {
        at++;
        continue;
      }
      ByteReader in = header.records(bytes, at);
      while (in.hasRemaining()) {
        switch (JournalRecord.CODEC.read(in)) {
          case JournalRecord.Logged it ->
              ends.put(it.topic(), new Position(it.entry().term(), it.index()));
          case JournalRecord.Installed it -> ends.put(it.topic(), it.snapshot().position());
          default -> {}
        }
      }
      at = in.position();
    }
  }

  /** Empty if the topic's last entry may lie in an unreadable page. */
  Optional<Position> of(int topic) {
    return Optional.ofNullable(ends.get(topic));
  }
}
