package io.skerry.ingest.body;

import io.airlift.compress.v3.MalformedInputException;
import io.airlift.compress.v3.snappy.SnappyDecompressor;
import io.skerry.base.bytes.ByteReader;
import io.skerry.base.bytes.ByteWriter;
import io.skerry.base.bytes.Bytes;
import io.skerry.base.bytes.MalformedException;
import io.skerry.base.bytes.Slice;
import io.skerry.ingest.request.BodyException;
import io.skerry.ingest.request.Limits;
import io.skerry.ingest.request.RequestLabels;
import java.util.Arrays;

/**
 * A private, decompressed copy of a body. Line feeds follow it, so a scan needs no check for the
 * end and may read whole words. After those come the {@link RequestLabels}, so that parsers can
 * treat them like labels of the body.
 */
public final class Input {
  private static final int SLACK_BYTES = 32;

  /** What follows a body, unless its request has unusually long labels. */
  static final int TAIL_BYTES = 3 * SLACK_BYTES + Limits.NAME_BYTES;

  /** No snappy element yields more than 64 bytes from 3. */
  private static final int SNAPPY_MAX_RATIO = 22;

  private final SnappyDecompressor snappy = SnappyDecompressor.create();
  private final Gzip gzip = new Gzip(this::expect);
  private final ByteWriter reused = new ByteWriter();
  private ByteWriter bytes = reused;
  private final Runnable onLarge;
  private int end;
  private RequestLabels requestLabels = RequestLabels.NONE;

  public Input(Runnable onLarge) {
    this.onLarge = onLarge;
  }

  public void copy(Slice body) {
    begin(body.length(), false).write(body);
  }

  public void gunzip(Slice body) {
    bytes = reused;
    bytes.reset();
    gzip.decompress(body, bytes);
  }

  /** A lasting copy gets an array of its own, which the next body leaves as it is. */
  public void unsnappy(Slice body, boolean lasting) {
    try {
      long length = new ByteReader(body).readVarLong();
      if (length < 0 || length > (long) SNAPPY_MAX_RATIO * body.length()) {
        throw BodyException.undecodable("the snappy body is cut short, or is not snappy");
      }
      byte[] array = begin(length, lasting).array();
      bytes.setSize(
          snappy.decompress(body.array(), body.offset(), body.length(), array, 0, (int) length));
    } catch (MalformedException | MalformedInputException | IllegalArgumentException broken) {
      throw BodyException.undecodable("the body is not a valid snappy block");
    }
  }

  /** Ends the body. */
  public void finish(RequestLabels given) {
    end = bytes.size();
    Arrays.fill(bytes.reserve(SLACK_BYTES), end, end + SLACK_BYTES, (byte) '\n');
    bytes.setSize(end + SLACK_BYTES);
    requestLabels = given;
    bytes.write(given.asKey());
    bytes.reserve(SLACK_BYTES);
  }

  /** Names the two usual ways in which a text body is something else. */
  public void checkIsText() {
    switch (Bytes.getInt(array(), 0) & 0xFFFF) {
      case 0x8B1F -> throw BodyException.undecodable("a gzip body needs Content-Encoding: gzip");
      case 0xFEFF, 0xFFFE -> throw BodyException.undecodable("the body is UTF-16; send UTF-8");
      default -> {}
    }
  }

  public byte[] array() {
    return bytes.array();
  }

  /** The body's length; it starts at offset 0. */
  public int end() {
    return end;
  }

  /** Where {@link RequestLabels#asKey} starts in the array. */
  public int labelsOffset() {
    return end + SLACK_BYTES;
  }

  public RequestLabels requestLabels() {
    return requestLabels;
  }

  public boolean isSameText(int offset, int length, int otherOffset, int otherLength) {
    return Arrays.equals(
        array(), offset, offset + length, array(), otherOffset, otherOffset + otherLength);
  }

  private ByteWriter begin(long length, boolean lasting) {
    expect(length);
    bytes = lasting ? new ByteWriter((int) length + TAIL_BYTES) : reused;
    bytes.reset();
    bytes.reserve((int) length + TAIL_BYTES);
    return bytes;
  }

  /** Comes before the body grows to a length. */
  private void expect(long length) {
    if (length > Limits.BODY_BYTES) {
      throw BodyException.overLimit("the decompressed body", Limits.BODY_BYTES, "bytes");
    }
    if (length > Limits.LARGE_BYTES) {
      onLarge.run();
    }
  }
}
