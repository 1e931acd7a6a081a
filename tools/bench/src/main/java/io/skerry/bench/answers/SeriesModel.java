package io.skerry.bench.answers;

import io.skerry.bench.answers.Bounds.Aggregate;
import io.skerry.bench.answers.Feed.Visible;
import io.skerry.bench.answers.Query.Over;
import io.skerry.bench.answers.Selection.Devices;
import io.skerry.bench.grid.Field;
import io.skerry.bench.grid.Fleet;
import io.skerry.bench.grid.Fleet.Passes;
import java.util.List;

/** Works out, from the grid alone, what a query's function gives for a device at one time. */
final class SeriesModel {
  /** VictoriaMetrics looks back one step, or further only if it guesses a longer interval. */
  private static final long PEER_LOOKBACK_MILLIS = 15_000;

  /** Takes one series. A device has one for each version of its firmware. */
  interface Sink {
    void accept(long firmware, Bounds value);
  }

  private final Over over;
  private final AnswerCheck.Read read;
  private final int fieldIndex;
  private final long fromMillis;
  private final long toMillis;

  private Aggregate points = new Aggregate();
  private long newestMillis;
  private double newestValue;
  private long oldestMillis;
  private double oldestValue;

  SeriesModel(AnswerCheck.Read read, long timeMillis) {
    Query query = read.query();
    List<Field> fields = query.selection().devices().getFirst().feed().grid().fields();
    this.over = query.over();
    this.read = read;
    this.fieldIndex = fields.stream().map(Field::name).toList().indexOf(query.field());
    this.fromMillis = timeMillis - query.windowMinutes() * 60_000L;
    this.toMillis = timeMillis;
  }

  /** About how many points {@link #evaluate} looks at for each of these devices. */
  long cost(Devices devices) {
    Fleet fleet = devices.fleet();
    return over == Over.LATEST
        ? 2
        : fleet.passesBetween(fromMillis, toMillis).count()
            + fleet.earlierPassesBetween(devices.first(), fromMillis, toMillis).count();
  }

  void evaluate(Devices devices, int device, Sink sink) {
    Fleet fleet = devices.fleet();
    Passes live = fleet.passesBetween(fromMillis, toMillis);
    Passes earlier = fleet.earlierPassesBetween(device, fromMillis, toMillis);
    int count = live.count() + earlier.count();
    if (count == 0) {
      return;
    }
    long oldestFirmware = fleet.firmware(device, pass(live, earlier, count - 1));
    long firmware = fleet.firmware(device, pass(live, earlier, 0));
    for (int index = 0; index < count; index++) {
      long pass = pass(live, earlier, index);
      if (firmware != oldestFirmware && fleet.firmware(device, pass) != firmware) {
        finishSeries(firmware, sink);
        firmware = fleet.firmware(device, pass);
      }
      if (over != Over.LATEST || !points.isCertain()) {
        addPoint(devices, device, pass);
      } else if (firmware == oldestFirmware) {
        break;
      }
    }
    finishSeries(firmware, sink);
  }

  private static long pass(Passes live, Passes earlier, int index) {
    return index < live.count() ? live.get(index) : earlier.get(index - live.count());
  }

  private void addPoint(Devices devices, int device, long pass) {
    Fleet fleet = devices.fleet();
    long millis = fleet.timestampMillis(device, pass);
    if (millis <= fromMillis || millis > toMillis) {
      return;
    }
    Feed feed = devices.feed();
    Visible written = Visible.YES;
    Visible corrected = Visible.NO;
    if (pass >= 0) {
      long batch = feed.grid().batchOf(fleet, device, fieldIndex, pass);
      written = feed.visible(batch, false, read.settledNanos(), read.answeredNanos());
      corrected = feed.visible(batch, true, read.settledNanos(), read.answeredNanos());
    }
    if (written == Visible.NO) {
      return;
    }
    Field field = feed.grid().fields().get(fieldIndex);
    long key = fleet.seriesKey(device, fieldIndex);
    // The peer keeps a corrected value beside its correction.
    double low = field.toDouble(field.scaled(key, pass, corrected == Visible.YES && !read.peer()));
    double high = corrected == Visible.NO ? low : field.toDouble(field.scaled(key, pass, true));
    if (points.size() == 0) {
      newestMillis = millis;
      newestValue = low;
    }
    oldestMillis = millis;
    oldestValue = low;
    points.add(low, high, written == Visible.YES);
  }

  private void finishSeries(long firmware, Sink sink) {
    if (points.size() >= (over == Over.RATE ? 2 : 1)) {
      sink.accept(
          firmware,
          switch (over) {
            case LATEST -> latest();
            case MIN_OVER_TIME -> points.min();
            case MAX_OVER_TIME -> points.max();
            case AVG_OVER_TIME -> read.peer() ? points.any() : points.mean();
            case RATE -> rate();
          });
    }
    points = new Aggregate();
  }

  private Bounds latest() {
    Bounds any = points.any();
    boolean outOfReach = read.peer() && oldestMillis <= toMillis - PEER_LOOKBACK_MILLIS;
    return outOfReach ? new Bounds(any.low(), any.high(), false) : any;
  }

  /** Prometheus' rate of a counter that never resets and is far from zero. */
  private Bounds rate() {
    if (!points.isExact()) {
      return new Bounds(0, Double.MAX_VALUE, points.count().low() >= 2);
    }
    long sampled = newestMillis - oldestMillis;
    Bounds before = edge(oldestMillis - fromMillis, sampled, points.size() - 1);
    Bounds after = edge(toMillis - newestMillis, sampled, points.size() - 1);
    double perMilli = (newestValue - oldestValue) / sampled / ((toMillis - fromMillis) / 1000.0);
    return new Bounds(
        perMilli * (sampled + before.low() + after.low()),
        perMilli * (sampled + before.high() + after.high()),
        true);
  }

  /**
   * How far a rate is stretched toward an edge: all the way, or by half a gap if the edge is 1.1
   * gaps away. At exactly that distance Prometheus' rounding decides, so either is right.
   */
  static Bounds edge(long millis, long sampledMillis, long gaps) {
    int side = Long.compare(10 * millis * gaps, 11 * sampledMillis);
    double halfGap = sampledMillis / (2.0 * gaps);
    return new Bounds(side < 0 ? millis : halfGap, side > 0 ? halfGap : millis, true);
  }
}
