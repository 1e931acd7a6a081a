package io.skerry.logclient;

import io.skerry.base.bytes.ByteReader;
import io.skerry.base.bytes.ByteWriter;
import io.skerry.base.bytes.Bytes;
import io.skerry.base.bytes.Slice;
import org.jspecify.annotations.Nullable;

/**
 * A cursor over the content of a {@link LogMessage.Batch}. A run is the records that came in one
 * frame, so they share the {@link Recipient} of their receipts and the number of their parts.
 *
 * <pre>
 * run = recipient:sized part:varint length:u32 records
 * </pre>
 *
 * <p>The records are {@link AppendRecords}. A run with an empty recipient asks for no receipts.
 */
public final class BatchRuns {
  private final ByteReader in;
  private Slice recipient = Slice.EMPTY;
  private Slice records = Slice.EMPTY;
  private long part;

  public BatchRuns(Slice runs) {
    in = new ByteReader(runs);
  }

  /** Begins a run, and returns where its records start. {@link #end} must follow them. */
  static int begin(ByteWriter out, @Nullable Recipient recipient, long part) {
    out.writeSized(recipient == null ? Slice.EMPTY : recipient.bytes());
    out.writeVarLong(part);
    out.writeInt(0);
    return out.size();
  }

  static void end(ByteWriter out, int start) {
    Bytes.putInt(out.array(), start - Integer.BYTES, out.size() - start);
  }

  public boolean next() {
    if (!in.hasRemaining()) {
      return false;
    }
    recipient = in.readSized();
    part = in.readVarLong();
    records = in.read(Bytes.getInt(in.array(), in.skip(Integer.BYTES)));
    return true;
  }

  /** Still coded, and empty if there is none. */
  public Slice recipient() {
    return recipient;
  }

  public long part() {
    return part;
  }

  public Slice records() {
    return records;
  }
}
