package io.skerry.rows;

import io.skerry.base.bytes.ByteReader;
import io.skerry.base.bytes.ByteWriter;
import io.skerry.base.bytes.Slice;
import java.util.Arrays;
import java.util.function.UnaryOperator;

/**
 * Keeps keys that are much alike in little memory. Each bucket of a histogram has its point's
 * labels, which may take kilobytes, and differs from the last only in {@code le}. So one such key
 * is kept whole, as a <i>model</i>, and a row's <i>text</i> says how its own key differs:
 *
 * <pre>
 * model   host=h1 le=0.5 zone=west
 * key     host=h1 le=2.5 zone=west
 * text    the model's first 11 bytes, then "2", then its last 12
 * </pre>
 */
final class AbridgedKeys {
  /** A text is at most so much longer than its key. */
  static final int TEXT_HEAD_BYTES_MAX = 16;

  /** A key that differs in more than this fraction of its bytes becomes the next model. */
  private static final int DIFFERENCE_DIVISOR = 16;

  private final ByteWriter models = new ByteWriter();
  private final ByteWriter text = new ByteWriter();
  private int modelStart;

  /** The text of a key. It holds until the next call. */
  Slice abridge(Slice key) {
    byte[] all = models.array();
    int end = models.size();
    int mismatch = Arrays.mismatch(all, modelStart, end, key.array(), key.offset(), key.end());
    int head = mismatch < 0 ? key.length() : mismatch;
    int tailMax = Math.min(end - modelStart, key.length()) - head;
    int tail = 0;
    while (tail < tailMax && all[end - 1 - tail] == key.array()[key.end() - 1 - tail]) {
      tail++;
    }
    if (key.length() - head - tail > key.length() / DIFFERENCE_DIVISOR) {
      modelStart = end;
      models.write(key);
      head = key.length();
      tail = 0;
    }
    text.reset();
    text.writeVarLong(modelStart);
    text.writeVarLong(head);
    text.writeVarLong(models.size() - tail);
    text.writeVarLong(tail);
    text.write(key.slice(head, key.length() - head - tail));
    return text.slice();
  }

  /** What makes a key, in a new array, of any text so far. Any thread may call that. */
  UnaryOperator<Slice> expander() {
    byte[] all = models.toArray();
    return abridged -> expand(all, abridged);
  }

  private static Slice expand(byte[] models, Slice abridged) {
    var in = new ByteReader(abridged);
    Slice head = new Slice(models, (int) in.readVarLong(), (int) in.readVarLong());
    Slice tail = new Slice(models, (int) in.readVarLong(), (int) in.readVarLong());
    int differing = abridged.end() - in.position();
    var key = new ByteWriter(head.length() + differing + tail.length());
    key.write(head);
    key.write(abridged.array(), in.position(), differing);
    key.write(tail);
    return key.slice();
  }

  long heapBytes() {
    return models.size();
  }
}
