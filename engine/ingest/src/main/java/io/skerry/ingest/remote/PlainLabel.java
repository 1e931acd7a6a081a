package io.skerry.ingest.remote;

import static io.skerry.ingest.body.Protobuf.SIZED;

/**
 * A label of remote write 1.0 as nearly all are sent, with each length in one byte.
 *
 * <pre>
 * LABELS length NAME nameLength name VALUE valueLength value
 * </pre>
 */
final class PlainLabel {
  static final int LABELS = 1 << 3 | SIZED;
  static final int NAME = 1 << 3 | SIZED;
  static final int VALUE = 2 << 3 | SIZED;

  /** Of the first four bytes, the two tags and the bits that would continue a length. */
  static final int HEAD_MASK = 0x80FF80FF;

  static final int HEAD = NAME << 16 | LABELS;

  private PlainLabel() {}

  /** The two bytes before a value. */
  static int valueHead(int valueLength) {
    return valueLength << 8 | VALUE;
  }
}
