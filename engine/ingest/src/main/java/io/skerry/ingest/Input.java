package io.skerry.ingest;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.airlift.compress.v3.MalformedInputException;
import io.airlift.compress.v3.snappy.SnappyDecompressor;
import io.skerry.base.bytes.ByteReader;
import io.skerry.base.bytes.ByteWriter;
import io.skerry.base.bytes.MalformedException;
import io.skerry.base.bytes.Slice;
import java.util.Arrays;

/**
 * A private, decompressed copy of a body. Line feeds follow it, so a scan needs no check for the
 * end and may read whole words. After those comes the label {@code db}, so that parsers can treat
 * it like a label of the body.
 */
final class Input {
  static final String DATABASE_LABEL = "db";
  private static final byte[] DATABASE_BYTES = DATABASE_LABEL.getBytes(UTF_8);
  private static final int SLACK_BYTES = 32;

  /** The most that follows a body. */
  static final int TAIL_BYTES = 3 * SLACK_BYTES + Limits.NAME_BYTES;

  /** No snappy element yields more than 64 bytes from 3. */
  private static final int SNAPPY_MAX_RATIO = 22;

  private final SnappyDecompressor snappy = SnappyDecompressor.create();
  private final Gzip gzip = new Gzip(this::expect);
  private final ByteWriter bytes = new ByteWriter();
  private final Runnable onLarge;
  private int end;
  private int databaseLength;

  Input(Runnable onLarge) {
    this.onLarge = onLarge;
  }

  void copy(Slice body) {
    begin(body.length()).write(body);
  }

  void gunzip(Slice body) {
    bytes.reset();
    gzip.decompress(body, bytes);
  }

  void unsnappy(Slice body) {
    try {
      long length = new ByteReader(body).readVarLong();
      if (length < 0 || length > (long) SNAPPY_MAX_RATIO * body.length()) {
        throw BodyException.undecodable("the snappy body is cut short, or is not snappy");
      }
      byte[] array = begin(length).array();
      bytes.setSize(
          snappy.decompress(body.array(), body.offset(), body.length(), array, 0, (int) length));
    } catch (MalformedException | MalformedInputException | IllegalArgumentException broken) {
      throw BodyException.undecodable("the body is not a valid snappy block");
    }
  }

  /** Ends the body. An empty database name means that there is none. */
  void seal(String database) {
    byte[] name = database.getBytes(UTF_8);
    if (name.length > Limits.NAME_BYTES) {
      throw BodyException.undecodable("the database name is over " + Limits.NAME_BYTES + " bytes");
    }
    end = bytes.size();
    databaseLength = name.length;
    byte[] array = bytes.reserve(2 * SLACK_BYTES + DATABASE_BYTES.length + name.length);
    Arrays.fill(array, end, end + SLACK_BYTES, (byte) '\n');
    System.arraycopy(DATABASE_BYTES, 0, array, databaseLabelOffset(), DATABASE_BYTES.length);
    System.arraycopy(name, 0, array, databaseOffset(), name.length);
  }

  byte[] array() {
    return bytes.array();
  }

  /** The body's length; it starts at offset 0. */
  int end() {
    return end;
  }

  int databaseLabelOffset() {
    return end + SLACK_BYTES;
  }

  int databaseOffset() {
    return databaseLabelOffset() + DATABASE_BYTES.length;
  }

  int databaseLength() {
    return databaseLength;
  }

  /** Whether the two bytes at an offset are the label's name. */
  boolean isDatabaseLabel(int offset) {
    return array()[offset] == DATABASE_BYTES[0] && array()[offset + 1] == DATABASE_BYTES[1];
  }

  boolean isDatabase(int offset, int length) {
    int from = databaseOffset();
    return Arrays.equals(array(), offset, offset + length, array(), from, from + databaseLength);
  }

  private ByteWriter begin(long length) {
    expect(length);
    bytes.reset();
    bytes.reserve((int) length + TAIL_BYTES);
    return bytes;
  }

  /** Comes before the body grows to a length. */
  private void expect(long length) {
    if (length > Limits.BODY_BYTES) {
      throw BodyException.overLimit("the decompressed body", Limits.BODY_BYTES, "bytes");
    }
    if (length > WriteParser.LARGE_BYTES) {
      onLarge.run();
    }
  }
}
