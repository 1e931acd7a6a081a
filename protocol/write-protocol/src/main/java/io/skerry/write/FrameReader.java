package io.skerry.write;

import io.skerry.base.Invariant;
import io.skerry.rows.Digests;
import io.skerry.rows.HashedRows;
import io.skerry.rows.Rows;

/** Takes apart what a {@link FrameWriter} built. Reusable. */
public final class FrameReader extends FrameParts {
  private final HashedRows rows;

  public FrameReader(Digests hasher) {
    rows = new HashedRows(hasher);
  }

  /** Throws {@link MalformedException} if the framing is broken. */
  @SuppressWarnings("ReferenceEquality")
  public void read(WriteMessage.Frame frame) {
    clear();
    Invariant.check(
        frame.schemas().array() == frame.parts().array(), "a message's slices share its array");
    for (reset(frame.schemas()); in.hasRemaining(); ) {
      int length = in.readVarInt();
      rows.addSchema(in.array(), in.skip(length), length);
    }
    for (reset(frame.parts()); in.hasRemaining(); ) {
      readPart(frame.cut());
    }
  }

  @Override
  public void clear() {
    super.clear();
    rows.clear();
  }

  public HashedRows rows() {
    return rows;
  }

  private void readPart(long cut) {
    beginPart(cut);
    int start = in.position();
    for (int left = in.readCount(); left > 0; left--) {
      int schema = in.readVarInt();
      int body = in.skip(Rows.HEADER_BYTES);
      in.skip(Rows.length(in.array(), body) - Rows.HEADER_BYTES);
      rows.addRow(schema, body);
    }
    endPart(in.position() - start, rows.count());
  }
}
