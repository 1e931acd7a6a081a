package io.skerry.log.store;

import io.skerry.base.bytes.Slice;
import io.skerry.base.codec.Codec;
import io.skerry.base.codec.Tag;
import io.skerry.base.codec.positional.PositionalCodec;
import io.skerry.base.format.Since;
import io.skerry.log.state.Command;
import io.skerry.log.state.Entry;
import io.skerry.log.state.Snapshot;

/** What the journal holds. Replaying these over an {@link Image} gives back each topic's log. */
sealed interface JournalRecord {
  Codec<JournalRecord> CODEC = new PositionalCodec<>(JournalRecord.class);

  int topic();

  /**
   * An entry, which replaces any at or after its index. A frame's bytes end the record.
   *
   * @param committed an earlier index known to be committed, so that a replay applies as it goes
   */
  @Tag(1)
  record Logged(int topic, long index, long committed, Entry entry) implements JournalRecord {}

  /** The replica's term, and whether it has ever finished a recovery on this disk. */
  @Tag(2)
  record HardState(int topic, long term, boolean whole) implements JournalRecord {}

  /**
   * A peer's snapshot, which replaces the log.
   *
   * @param committed the index up to which the replaced log was applied
   */
  @Tag(3)
  record Installed(int topic, long committed, Snapshot snapshot) implements JournalRecord {}

  /** An index that is committed, and that no later {@link Logged} has yet said so of. */
  @Tag(4)
  @Since(5)
  record Committed(int topic, long index) implements JournalRecord {}

  /**
   * Comes on both sides of a {@link Logged} with several appends, and is read only if that is
   * damaged. A stretch of damage that reaches both copies leaves no append to find.
   *
   * @param judged whether the entry has {@link Command.JudgedRecords}
   * @param appends each one's varint length and checksum
   */
  @Tag(5)
  @Since(5)
  record Checksums(
      int topic,
      long index,
      long committed,
      long term,
      boolean judged,
      boolean behind,
      Slice appends)
      implements JournalRecord {
    private static final int MAX_FIELD_BYTES = 48;

    Checksums copyBehind() {
      return new Checksums(topic, index, committed, term, judged, true, appends);
    }

    /** At least what it takes in the journal. */
    int weight() {
      return BatchHeader.BYTES + MAX_FIELD_BYTES + appends.length();
    }
  }
}
