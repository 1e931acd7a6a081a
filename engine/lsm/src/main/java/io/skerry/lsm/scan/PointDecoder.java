package io.skerry.lsm.scan;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.skerry.lsm.coding.Column;
import io.skerry.rows.ReplicaMarks;
import io.skerry.rows.Values;
import io.skerry.series.Points;
import io.skerry.series.ScanGuard;
import java.util.HashMap;
import java.util.List;
import java.util.Map;

/** A reader's {@link Column}, and the way from its stored values to {@link Points}. */
public final class PointDecoder {
  private final ScanGuard guard;
  private final Column column;

  /** A chunk stores a repeated string once, and so must its decoded form. */
  private final Map<Long, String> strings = new HashMap<>();

  public PointDecoder(ScanGuard guard) {
    this.guard = guard;
    column = new Column(guard.wantsText());
  }

  public Column column() {
    return column;
  }

  /** They share the column, so only one may be read at a time. */
  Parts partsOf(List<Stretch> stretches, boolean keepsVoids) {
    Windows windows = new Windows(stretches, guard.partPoints(), guard);
    return new Parts() {
      @Override
      public boolean next(Points into) {
        while (windows.next(column)) {
          decode(keepsVoids, into);
          if (into.size() > 0) {
            return true;
          }
        }
        return false;
      }

      @Override
      public void rewind() {
        windows.rewind();
      }
    };
  }

  /** Gives all that the column has. */
  public void decode(boolean keepsVoids, Points points) {
    int count = column.size();
    strings.clear();
    points.reserve(count);
    points.setSize(count);
    System.arraycopy(column.times(), 0, points.timestamps(), 0, count);
    long[] numbers = column.numbers();
    byte[] tags = column.tags();
    long[] values = points.values();
    byte[] kinds = points.kinds();
    boolean mayHaveVoids = false;
    for (int index = 0; index < count; index++) {
      int tag = tags[index];
      long number = numbers[index];
      if (tag <= Values.MAX_SCALE) {
        kinds[index] = Points.FLOAT;
        values[index] = Double.doubleToRawLongBits(Values.toDouble(number, tag));
      } else if (tag == Values.STRING) {
        points.setString(index, strings.computeIfAbsent(number, this::string));
      } else {
        kinds[index] =
            tag == Values.INTEGER
                ? Points.INTEGER
                : tag == Values.DOUBLE ? Points.FLOAT : Points.UNSIGNED;
        values[index] = number;
        mayHaveVoids |= number == ReplicaMarks.VOID_BITS;
      }
    }
    if (mayHaveVoids && !keepsVoids) {
      Points all = new Points();
      all.addAll(points);
      points.clear();
      points.addAll(Timelines.only(all, at -> !Voids.isAt(all, at)));
    }
  }

  private String string(long span) {
    return new String(
        column.text().array(), Column.textOffset(span), Column.textLength(span), UTF_8);
  }
}
