package io.skerry.ingest.otlp;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.skerry.base.bytes.ByteWriter;
import io.skerry.base.bytes.Bytes;
import io.skerry.base.bytes.Slice;
import io.skerry.ingest.request.Limits;
import io.skerry.rows.Keys;
import io.skerry.rows.Rows;
import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/** Makes the keys of an OTLP point's buckets or quantiles, by putting one label into its own. */
final class BucketKeys {
  private static final int BOUNDS_KEPT = 4 * Limits.BUCKETS;

  private final Slice name;
  private final Map<Double, Slice> texts = new HashMap<>();
  private final ByteWriter key = new ByteWriter();
  private final ByteWriter rest = new ByteWriter();

  /** Where the bound goes in {@link #key}. */
  private int boundAt;

  private boolean takesLabel;

  BucketKeys(String label) {
    name = Slice.of(label.getBytes(UTF_8));
  }

  void beginPoint(Slice own) {
    byte[] array = own.array();
    int place = own.offset();
    int count = 0;
    takesLabel = true;
    for (int at = own.offset(); at < own.end(); count++) {
      int value = Keys.textEnd(array, at);
      int order =
          Arrays.compareUnsigned(
              array, Keys.textStart(array, at), value, name.array(), 0, name.length());
      at = Keys.textEnd(array, value);
      place = order < 0 ? at : place;
      takesLabel &= order != 0;
    }
    takesLabel &= count < Limits.LABELS;
    key.reset();
    key.write(array, own.offset(), place - own.offset());
    key.writeSized(name);
    boundAt = key.size();
    rest.reset();
    rest.write(array, place, own.end() - place);
  }

  /** False if the point has such a label of its own, or if a limit may be passed. */
  boolean takes(double bound) {
    int length = text(bound).length();
    return takesLabel
        && boundAt + Bytes.varLongSize(length) + length + rest.size() <= Rows.MAX_KEY_BYTES;
  }

  /** The key with a bound that it {@link #takes}, or null. Valid until the next call. */
  @Nullable Slice with(double bound) {
    key.setSize(boundAt);
    key.writeSized(text(bound));
    key.write(rest.slice());
    return takes(bound) ? key.slice() : null;
  }

  LabelSet labelOf(double bound) {
    return new LabelSet(List.of(new LabelSet.Label(name.array(), text(bound))));
  }

  private Slice text(double bound) {
    if (texts.size() == BOUNDS_KEPT) {
      texts.clear();
    }
    return texts.computeIfAbsent(
        bound, number -> Slice.of(OtlpAttributes.text(number).getBytes(UTF_8)));
  }
}
