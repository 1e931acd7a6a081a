package io.skerry.bench.history;

import io.skerry.bench.grid.History;
import io.skerry.bench.grid.MeterDay;
import io.skerry.bench.grid.MeterDay.Quantity;
import io.skerry.bench.store.StoreKind;

/** A function of one meter's readings over each step. No step crosses midnight. */
enum Measure {
  DAILY_ENERGY("increase", Quantity.KWH, History.DAY_SECONDS),
  DAILY_POWER("avg_over_time", Quantity.KW, History.DAY_SECONDS),
  HOURLY_POWER("avg_over_time", Quantity.KW, 3600);

  final long stepSeconds;
  private final String function;
  private final Quantity quantity;

  Measure(String function, Quantity quantity, long stepSeconds) {
    this.function = function;
    this.quantity = quantity;
    this.stepSeconds = stepSeconds;
  }

  String text(String matchers) {
    return "%s(%s{%s}[%dh])".formatted(function, quantity.metric(), matchers, stepSeconds / 3600);
  }

  int steps(Loaded.Days days) {
    return (int) ((days.endSeconds() - days.startSeconds()) / stepSeconds);
  }

  /** Returns a meter's value at each step, as that kind of store defines it, or NaN for none. */
  double[] of(Loaded loaded, int meter, Loaded.Days days, StoreKind kind) {
    double[] values = new double[steps(days)];
    int[] corrections = loaded.corrections(meter, days);
    MeterDay day = new MeterDay(loaded.history());
    boolean hasEve = days.first() > loaded.history().firstDay();
    day.fill(meter, days.first() - (hasEve ? 1 : 0), 0);
    long before = day.scaled(quantity, hasEve ? day.count() - 1 : 0);
    int step = 0;
    for (int number = days.first(); number < days.end(); number++) {
      day.fill(meter, number, corrections[number - days.first()]);
      int to = 0;
      for (long past = stepSeconds; past <= History.DAY_SECONDS; past += stepSeconds) {
        long end = number * History.DAY_SECONDS + past;
        int from = to;
        double sum = 0;
        for (; to < day.count() && day.seconds(to) <= end; to++) {
          sum += (double) day.scaled(quantity, to);
        }
        if (this != DAILY_ENERGY) {
          values[step++] = sum / (to - from) / 1000;
        } else if (kind == StoreKind.SKERRY) {
          values[step++] = extrapolatedIncrease(day, end) / 1000;
        } else {
          values[step++] = (day.scaled(quantity, to - 1) - before) / 1000.0;
          before = day.scaled(quantity, to - 1);
        }
      }
    }
    return values;
  }

  /** PromQL's increase of a register that is far from zero. */
  private double extrapolatedIncrease(MeterDay day, long end) {
    int last = day.count() - 1;
    double covered = (double) (day.seconds(last) - day.seconds(0));
    double gap = covered / last;
    double extended = covered;
    for (long edge : new long[] {day.seconds(0) - (end - stepSeconds), end - day.seconds(last)}) {
      extended += edge >= 1.1 * gap ? gap / 2 : (double) edge;
    }
    return (day.scaled(quantity, last) - day.scaled(quantity, 0)) * extended / covered;
  }
}
