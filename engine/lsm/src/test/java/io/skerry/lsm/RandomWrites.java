package io.skerry.lsm;

import io.skerry.base.RevisionMarks;
import io.skerry.base.bytes.Slice;
import io.skerry.rows.BatchBuilder;
import io.skerry.rows.Keys;
import io.skerry.rows.Schema;
import io.skerry.series.Labels;
import io.skerry.series.Matcher;
import io.skerry.series.Points;
import io.skerry.series.Selection;
import java.math.BigDecimal;
import java.math.BigInteger;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.TreeMap;

/** Awkward traffic. Each seed picks a style: how many keys, what schemas, times and values. */
final class RandomWrites {
  private static final List<String> METRICS = List.of("m_a", "m_b", "m_c", "m_é", "other");
  private static final List<String> NAMES =
      List.of("area", "device", "site", "z", "rare", "missing");

  private final Random random;
  private final int devices;
  private final int rowsMax;
  private final long tick;
  private final int disorderPercent;
  private final int oddValuePercent;
  private final List<List<String>> schemas = new ArrayList<>();
  private final long[] clocks;
  private long latest;

  RandomWrites(Random random) {
    this(random, List.of(1, 2, 5, 40, 150), List.of(1, 4, 40, 300));
  }

  /** It picks one count of devices, and one limit on a batch's rows. */
  RandomWrites(Random random, List<Integer> deviceCounts, List<Integer> rowLimits) {
    this.random = random;
    devices = pick(deviceCounts);
    rowsMax = pick(rowLimits);
    tick = pick(List.of(1L, 1_000_000L, 1_000_000_000L));
    disorderPercent = pick(List.of(0, 2, 40));
    oddValuePercent = pick(List.of(0, 2, 50));
    clocks = new long[devices];
    for (int count = random.nextInt(1, 5); count > 0; count--) {
      List<String> names = new ArrayList<>(METRICS);
      Collections.shuffle(names, random);
      schemas.add(names.subList(0, pick(List.of(1, 1, 2, 5))));
    }
  }

  /** Makes a batch and applies it to the model. */
  Slice batch(Model model) {
    return batch(model, RevisionMarks.PLAIN);
  }

  /** The same, in a revision, whose own model this is. */
  Slice batch(Model model, int revision) {
    BatchBuilder batch = new BatchBuilder();
    for (int rows = random.nextInt(1, rowsMax + 1); rows > 0; rows--) {
      int device = random.nextInt(random.nextInt(devices) + 1);
      Map<String, String> labels = labels(device);
      List<String> metrics = pick(schemas);
      long nanos = time(device);
      Object[] values = metrics.stream().map(metric -> value(metric, device)).toArray();
      Slice key = Keys.encode(labels);
      key = revision == RevisionMarks.PLAIN ? key : RevisionMarks.after(key, revision);
      batch.row(Schema.of("", metrics), key, nanos, values);
      Labels.Builder series = Labels.builder();
      labels.forEach(series::set);
      for (int field = 0; field < values.length; field++) {
        model.put(series.set(Labels.METRIC_NAME, metrics.get(field)).build(), nanos, values[field]);
      }
    }
    return batch.build();
  }

  private static Map<String, String> labels(int device) {
    Map<String, String> labels = new TreeMap<>();
    if (device % 13 == 2) {
      labels.put("area", "d" + device % 2);
    }
    if (device != 3) {
      labels.put("device", "d" + device);
      labels.put("site", "s" + device % 7);
    }
    if (device % 3 == 1) {
      labels.put("z", "ü".repeat(150) + device % 2);
    }
    if (device % 11 == 4) {
      labels.put("rare", "d1");
    }
    return labels;
  }

  private long time(int device) {
    if (random.nextInt(100) >= disorderPercent) {
      clocks[device] += device % 2 == 0 ? 10 : random.nextInt(1, 20);
      latest = Math.max(latest, clocks[device]);
      return clocks[device] * tick;
    }
    return switch (random.nextInt(40)) {
      case 0 -> pick(List.of(Long.MIN_VALUE, Long.MAX_VALUE, random.nextLong()));
      case 1, 2, 3, 4, 5 -> clocks[device] * tick;
      default -> random.nextLong(-2, clocks[device] / 10 + 1) * 10 * tick;
    };
  }

  private Object value(String metric, int device) {
    int style =
        random.nextInt(100) < oddValuePercent
            ? random.nextInt(12)
            : (METRICS.indexOf(metric) + device) % 12;
    return switch (style) {
      case 0 -> BigDecimal.valueOf(2300 + random.nextInt(30), 1);
      case 1 -> clocks[device] * 7 + random.nextInt(3);
      case 2 -> random.nextInt(50) == 0 ? 1L : 0L;
      case 3 -> random.nextInt(-500, 500) / 100.0;
      case 4 -> pick(List.of("", "ok", "ok", "défaut", "x".repeat(random.nextInt(700))));
      case 5 -> Double.longBitsToDouble(random.nextLong());
      case 6 -> (double) random.nextFloat();
      case 7 -> pick(List.of(Long.MIN_VALUE, Long.MAX_VALUE, -1L, random.nextLong()));
      case 8 -> BigInteger.ONE.shiftLeft(63).add(BigInteger.valueOf(random.nextLong() >>> 1));
      case 9 -> BigDecimal.valueOf(random.nextLong() >> random.nextInt(11, 64), random.nextInt(23));
      case 10 -> pick(List.of(-0.0, 0.0, 1 / 0.0, Double.longBitsToDouble(Points.STALE_BITS)));
      default -> (long) (random.nextGaussian() * (random.nextInt(30) == 0 ? 1e6 : 20));
    };
  }

  /** Windows that the ordinary points spread over. */
  Months months() {
    long length = tick * pick(List.of(35L, 200L, 3_000L));
    return new Months(0, 12 * length, length);
  }

  /** A time within the ordinary points. */
  long someTime() {
    return random.nextLong(latest + 1) * tick;
  }

  Selection selection() {
    List<Matcher> matchers = new ArrayList<>();
    for (int count = random.nextInt(4); count > 0; count--) {
      String name = random.nextInt(3) == 0 ? Labels.METRIC_NAME : pick(NAMES);
      List<String> values =
          List.of(
              "d1", "d1|d12|d2|nothing", "s0", "s0|s1", "", ".+", ".*1", "d0|d1", "m_a", "m_.*");
      matchers.add(new Matcher(pick(List.of(Matcher.Type.values())), name, pick(values)));
    }
    if (random.nextBoolean()) {
      int device = random.nextInt(devices);
      matchers.add(
          pick(
              List.of(
                  Matcher.equal("device", "d" + device), Matcher.equal("site", "s" + device % 7))));
    }
    long a = someTime();
    long b = someTime();
    return new Selection(
        matchers,
        random.nextBoolean() ? Long.MIN_VALUE : Math.min(a, b),
        random.nextBoolean() ? Long.MAX_VALUE : Math.max(a, b),
        Selection.Need.ALL_POINTS);
  }

  private <T> T pick(List<T> choices) {
    return choices.get(random.nextInt(choices.size()));
  }
}
