package io.skerry.lsm.scan;

import io.skerry.base.bytes.Slice;
import io.skerry.lsm.coding.Column;
import io.skerry.rows.Values;
import io.skerry.series.Points;
import io.skerry.series.ScanGuard;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Comparator;
import java.util.List;
import java.util.NavigableMap;
import java.util.TreeMap;

/**
 * An HA pair's last samples before the end of its rolled-up times, copy by copy. They never show,
 * but the {@link ReplicaChoice} among the next samples goes by them as it did when they were raw.
 *
 * <p>A rollup's column has only numbers, and no replica. So each sample is stored as a run of
 * <i>words</i>, a nanosecond apart, from its own time on or behind the run before it. Only a head
 * is negative, so what is left of a run that a range has cut can be told.
 *
 * <pre>
 * run  = head high:u32 low:u32 byteOfMark*
 * head = ~(nanosAfterSample &lt;&lt; 16 | tag &lt;&lt; 8 | markLength)
 * </pre>
 */
final class Neighbours {
  /** Of each copy. Those that a choice goes by may have stale markers and voids among them. */
  private static final int SAMPLES_MAX = 2 * Skew.SAMPLES;

  private static final int WORDS_BEFORE_MARK = 3;
  private static final int TAG_SHIFT = Byte.SIZE;
  private static final int DELAY_SHIFT = 2 * Byte.SIZE;

  /** Its tag and number are a {@link Column}'s. */
  private record Sample(Slice mark, long nanos, byte tag, long number) {}

  /** In order of time. */
  private final List<Sample> samples;

  private Neighbours(List<Sample> samples) {
    this.samples = samples;
  }

  /** The last numbers of each copy in an inclusive range. */
  static Neighbours of(NavigableMap<Slice, List<Stretch>> copies, long minNanos, long maxNanos) {
    List<Sample> all = new ArrayList<>();
    Column column = new Column(false);
    copies.forEach(
        (mark, copy) -> {
          List<Sample> last = new ArrayList<>();
          var windows =
              new Windows(
                  Stretch.within(copy, minNanos, maxNanos), Copies.WINDOW_POINTS, ScanGuard.NONE);
          while (windows.next(column)) {
            for (int at = 0; at < column.size(); at++) {
              byte tag = column.tags()[at];
              if (tag != Values.STRING) {
                last.add(new Sample(mark, column.times()[at], tag, column.numbers()[at]));
              }
            }
            last.subList(0, Math.max(0, last.size() - SAMPLES_MAX)).clear();
          }
          all.addAll(last);
        });
    all.sort(Comparator.comparingLong(Sample::nanos));
    return new Neighbours(all);
  }

  static Neighbours ofWords(Points words) {
    List<Sample> all = new ArrayList<>();
    long[] times = words.timestamps();
    long[] values = words.values();
    for (int at = 0; at < words.size(); at++) {
      long head = ~values[at];
      int length = Byte.toUnsignedInt((byte) head);
      int last = at + WORDS_BEFORE_MARK + length - 1;
      byte tag = (byte) (head >> TAG_SHIFT);
      if (head >= 0
          && last < words.size()
          && times[last] - times[at] == last - at
          && tag >= 0
          && tag <= Values.UNSIGNED
          && tag != Values.STRING) {
        byte[] mark = new byte[length];
        for (int each = 0; each < length; each++) {
          mark[each] = (byte) values[at + WORDS_BEFORE_MARK + each];
        }
        long number = values[at + 1] << Integer.SIZE | values[at + 2];
        all.add(new Sample(Slice.of(mark), times[at] - (head >> DELAY_SHIFT), tag, number));
      }
    }
    all.sort(Comparator.comparingLong(Sample::nanos));
    return new Neighbours(all);
  }

  /** The stored form, without the runs that would not end before a time. */
  Points words(long endNanos) {
    Points words = new Points();
    long nanos = Long.MIN_VALUE;
    for (Sample each : samples) {
      nanos = Math.max(nanos, each.nanos);
      if (nanos + WORDS_BEFORE_MARK + each.mark.length() > endNanos) {
        break;
      }
      long head = (nanos - each.nanos) << DELAY_SHIFT | each.tag << TAG_SHIFT | each.mark.length();
      words.add(nanos++, Points.INTEGER, ~head);
      words.add(nanos++, Points.INTEGER, each.number >>> Integer.SIZE);
      words.add(nanos++, Points.INTEGER, Integer.toUnsignedLong((int) each.number));
      for (byte part : each.mark.toArray()) {
        words.add(nanos++, Points.INTEGER, Byte.toUnsignedInt(part));
      }
    }
    return words;
  }

  /** Some raw copies, with these beneath them. */
  NavigableMap<Slice, List<Stretch>> beneath(NavigableMap<Slice, List<Stretch>> raw) {
    if (samples.isEmpty()) {
      return raw;
    }
    NavigableMap<Slice, List<Stretch>> both = new TreeMap<>(Slice::compare);
    for (Slice mark : samples.stream().map(Sample::mark).distinct().toList()) {
      List<Sample> copy = samples.stream().filter(each -> each.mark.equals(mark)).toList();
      both.put(mark, new ArrayList<>(List.of(stretchOf(copy))));
    }
    raw.forEach((mark, copy) -> both.computeIfAbsent(mark, _ -> new ArrayList<>()).addAll(copy));
    return both;
  }

  private static Stretch stretchOf(List<Sample> copy) {
    return new Stretch(
        copy.getFirst().nanos,
        copy.getLast().nanos,
        (fromNanos, toNanos, _, into) -> {
          for (Sample each : copy) {
            if (fromNanos <= each.nanos && each.nanos <= toNanos) {
              int at = into.extend(1);
              into.times()[at] = each.nanos;
              into.tags()[at] = each.tag;
              into.numbers()[at] = each.number;
            }
          }
          return true;
        });
  }

  /** What was joined with these, without them. */
  Parts leftOutOf(Parts joined) {
    if (samples.isEmpty()) {
      return joined;
    }
    long[] times = samples.stream().mapToLong(Sample::nanos).toArray();
    return new Parts() {
      @Override
      public boolean next(Points into) {
        into.clear();
        for (Points part = new Points(); into.size() == 0 && joined.next(part); ) {
          for (int at = 0; at < part.size(); at++) {
            if (Arrays.binarySearch(times, part.timestamps()[at]) < 0) {
              into.addFrom(part, at);
            }
          }
        }
        return into.size() > 0;
      }

      @Override
      public void rewind() {
        joined.rewind();
      }
    };
  }
}
