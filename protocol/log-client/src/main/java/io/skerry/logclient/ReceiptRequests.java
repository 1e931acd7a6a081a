package io.skerry.logclient;

import io.skerry.base.bytes.ByteReader;
import io.skerry.base.bytes.ByteWriter;
import io.skerry.base.bytes.Bytes;
import io.skerry.base.bytes.Slice;
import java.util.function.BiConsumer;
import org.jspecify.annotations.Nullable;

/**
 * The receipts that an append asks the log to send once all its records are committed. They are
 * packed in runs: a sized {@link Recipient}, a 32-bit length, and that many bytes of {@link
 * ReceiptRecords}.
 */
public final class ReceiptRequests {
  private final ByteWriter out = new ByteWriter();
  private @Nullable Recipient recipient;
  private int runStart;

  /** Calls back with each run's recipient, still coded, and its records. */
  public static void forEach(Slice requests, BiConsumer<Slice, Slice> action) {
    for (ByteReader in = new ByteReader(requests); in.hasRemaining(); ) {
      Slice recipient = in.readSized();
      action.accept(recipient, in.read(Bytes.getInt(in.array(), in.skip(Integer.BYTES))));
    }
  }

  @SuppressWarnings("ReferenceEquality")
  void add(Recipient to, int region, long part) {
    if (to != recipient) {
      recipient = to;
      out.writeSized(to.bytes());
      out.writeInt(0);
      runStart = out.size();
    }
    ReceiptRecords.write(out, region, part);
    Bytes.putInt(out.array(), runStart - Integer.BYTES, out.size() - runStart);
  }

  /** Returns all that was added, and starts afresh. */
  Slice take() {
    Slice taken = Slice.of(out.toArray());
    out.reset();
    recipient = null;
    return taken;
  }
}
