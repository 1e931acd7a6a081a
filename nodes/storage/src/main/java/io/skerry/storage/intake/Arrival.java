package io.skerry.storage.intake;

import io.skerry.base.bytes.ByteWriter;
import io.skerry.base.bytes.Slice;
import io.skerry.logclient.Recipient;
import io.skerry.rows.DeltaRowsWriter;
import io.skerry.rows.Digests;
import io.skerry.write.NumberedFrameReader;
import io.skerry.write.WriteMessage;
import java.util.BitSet;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/** The frame that a storage node is taking apart, and the means to make its parts log entries. */
public final class Arrival {
  private static final int KEPT_BYTES = 2 << 20;

  private final NumberedFrameReader parts;
  private final DeltaRowsWriter deltas = new DeltaRowsWriter();

  /** The parts that found memory when their first texts were numbered. */
  private final BitSet begun = new BitSet();

  private ByteWriter definitions = new ByteWriter();
  private ByteWriter rows = new ByteWriter();
  private ByteWriter entry = new ByteWriter();
  private WriteMessage.@Nullable Frame frame;
  private Gateways.@Nullable Session session;
  private @Nullable Recipient recipient;
  private boolean late;
  private Slice spelledNumbers = Slice.EMPTY;

  public Arrival(Digests hasher) {
    parts = new NumberedFrameReader(hasher);
  }

  /**
   * Takes in hand the frame that {@link #parts} has read.
   *
   * @param receiptsTo who is to get the log's receipts; null if this node will acknowledge
   */
  public void begin(
      WriteMessage.Frame next,
      Gateways.Session from,
      @Nullable Recipient receiptsTo,
      boolean pastDeadline) {
    frame = next;
    session = from;
    recipient = receiptsTo;
    late = pastDeadline;
  }

  /** Lets go of the frame. */
  public void end() {
    parts.clear();
    begun.clear();
    frame = null;
    spelledNumbers = Slice.EMPTY;
    if (entry.array().length > KEPT_BYTES) {
      definitions = new ByteWriter();
      rows = new ByteWriter();
      entry = new ByteWriter();
    }
  }

  public NumberedFrameReader parts() {
    return parts;
  }

  void markBegun(int part) {
    begun.set(part);
  }

  boolean isBegun(int part) {
    return begun.get(part);
  }

  /** Empty between parts. */
  DeltaRowsWriter deltas() {
    return deltas;
  }

  Gateways.Session session() {
    return Objects.requireNonNull(session);
  }

  @Nullable Recipient recipient() {
    return recipient;
  }

  WriteMessage.Frame frame() {
    return Objects.requireNonNull(frame);
  }

  long cut() {
    return frame().cut();
  }

  /** Whether its gateway may have given it up, so that nothing more of it may be logged. */
  boolean late() {
    return late;
  }

  /** A part's log entry, valid until the next call. See {@link KeyDictionaryWriter#write}. */
  Slice encode(int part, KeyDictionaryWriter numbers, int nextNumbering) {
    definitions.reset();
    rows.reset();
    entry.reset();
    spelledNumbers = numbers.write(this, part, nextNumbering, definitions, rows, entry);
    return entry.slice();
  }

  /** The numbers of the texts that the last part which it encoded spells out. */
  Slice spelledNumbers() {
    return spelledNumbers;
  }

  /** Whether the last entry that it {@linkplain #encode encoded} has definitions. */
  boolean defined() {
    return definitions.size() > 0;
  }
}
