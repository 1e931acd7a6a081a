package io.skerry.bench.grid;

/**
 * Devices of one kind that report equally often. They take turns, and one round of turns is a
 * <em>pass</em>, so a device and a pass name one row.
 */
public final class Fleet {
  /** What a fleet's devices are. The letter starts their {@code device} and {@code site} labels. */
  public enum Kind {
    METER("meter", 'm', 100),
    FEEDER("substation", 'f', 25),
    BUSY_FEEDER("substation", 'b', 25),
    HOT_DEVICE("substation", 'h', 1);

    private final String measurement;
    private final char letter;
    private final int devicesPerSite;

    Kind(String measurement, char letter, int devicesPerSite) {
      this.measurement = measurement;
      this.letter = letter;
      this.devicesPerSite = devicesPerSite;
    }

    public String measurement() {
      return measurement;
    }

    public char letter() {
      return letter;
    }

    public int devicesPerSite() {
      return devicesPerSite;
    }
  }

  public static final long NO_PASS = Long.MIN_VALUE;

  private static final long LATENESS_MILLIS = 3 * 3_600_000L;
  private static final int OUTAGE_PASSES = 8;
  private static final int ONE_UPGRADING_DEVICE_IN = 100;
  private static final int PASSES_PER_UPGRADE = 16;
  private static final int JITTER_MILLIS = 8;
  private static final int OWN_CLOCK_MILLIS = 100;

  private final Kind kind;
  private final int devices;
  private final int zones;
  private final long intervalMillis;
  private final Workload workload;
  private final int oneOutageIn;
  private final long key;
  private final Shuffle shuffle;
  private final EarlierHour hour;

  Fleet(
      Kind kind, int devices, int zones, double shareOfLines, Workload workload, EarlierHour hour) {
    this.hour = hour;
    this.kind = kind;
    this.devices = devices;
    this.zones = zones;
    this.workload = workload;
    double pointsPerMilli = workload.pointsPerSecond() * shareOfLines / 1000;
    this.intervalMillis = Math.max(1, (long) (devices / pointsPerMilli * workload.fields()));
    this.oneOutageIn = workload.orderly() ? 0 : workload.population().oneOutageIn(kind);
    this.key = Mix.of(Mix.of(workload.seed(), workload.shard()), kind.letter);
    this.shuffle = new Shuffle(linesPerPass(), key);
  }

  public Kind kind() {
    return kind;
  }

  public int devices() {
    return devices;
  }

  long intervalMillis() {
    return intervalMillis;
  }

  public int sites() {
    return Math.ceilDiv(devices, kind.devicesPerSite);
  }

  public int site(int device) {
    return device / kind.devicesPerSite;
  }

  public int zone(int device) {
    return site(device) % zones;
  }

  /** Returns the key from which all readings of one series follow. */
  public long seriesKey(int device, int field) {
    return Mix.of(key, (long) device * workload.fields() + field);
  }

  /** Returns the {@code firmware} label. An upgrade ends a device's series and starts new ones. */
  public long firmware(int device, long pass) {
    if (pass < 0 || workload.orderly() || kind == Kind.BUSY_FEEDER || kind == Kind.HOT_DEVICE) {
      return 1;
    }
    long random = Mix.of(key + 1, device);
    boolean upgrading = Mix.below(random, ONE_UPGRADING_DEVICE_IN) == 0;
    return upgrading ? 1 + (pass + (random >>> 32) % PASSES_PER_UPGRADE) / PASSES_PER_UPGRADE : 1;
  }

  /**
   * Returns a row's time. Now and then a whole site sends readings that are hours old instead. A
   * negative pass is of the {@link EarlierHour}.
   */
  public long timestampMillis(int device, long pass) {
    long siteKey = Mix.of(key + 2, site(device));
    if (pass < 0) {
      long interval = hour.intervalMillis(this, site(device));
      return hour.endMillis() + pass * interval + offTheClock(siteKey, device, pass, interval);
    }
    if (oneOutageIn > 0 && Mix.below(Mix.of(siteKey, pass / OUTAGE_PASSES), oneOutageIn) == 0) {
      return workload.startMillis() - LATENESS_MILLIS - pass * intervalMillis;
    }
    long onTheClock = workload.startMillis() + pass * intervalMillis;
    return onTheClock + offTheClock(siteKey, device, pass, intervalMillis);
  }

  /** Meters that are collected report on the clock. Other sites have a phase, and may jitter. */
  private long offTheClock(long siteKey, int device, long pass, long interval) {
    Source source = workload.population().source();
    if (kind == Kind.METER && source != Source.PUSHED) {
      return 0;
    }
    int half = (int) Math.min(Integer.MAX_VALUE, interval / 2);
    int jitter =
        switch (source) {
          case TIDY, COLLECTED -> (siteKey >>> 40) % 4 == 0 ? JITTER_MILLIS : 0;
          case SCRAPED -> JITTER_MILLIS;
          case PUSHED -> OWN_CLOCK_MILLIS;
        };
    long clock = source == Source.PUSHED ? Mix.of(siteKey, device) : siteKey;
    return (long) Mix.below(siteKey, half) + Mix.below(Mix.of(clock, pass), Math.min(half, jitter));
  }

  /** How many rows the device has in the earlier hour. */
  public int earlierPasses(int device) {
    return (int) (hour.spanMillis() / hour.intervalMillis(this, site(device)));
  }

  /** Returns every pass of the earlier hour that may have the device's row in a window. */
  public Passes earlierPassesBetween(int device, long fromMillis, long toMillis) {
    if (fromMillis >= hour.endMillis()) {
      return new Passes(-1, 0, -1);
    }
    long interval = hour.intervalMillis(this, site(device));
    long newest = Math.min(-1, Math.floorDiv(toMillis - hour.endMillis(), interval));
    long oldest =
        Math.max(
            -hour.spanMillis() / interval, Math.floorDiv(fromMillis - hour.endMillis(), interval));
    return new Passes(newest, (int) Math.max(0, newest - oldest + 1), -1);
  }

  /** Returns the pass in which the device's row has this time, or {@link #NO_PASS}. */
  public long passAt(int device, long timestampMillis) {
    long sinceStart = timestampMillis - workload.startMillis();
    Passes earlier = earlierPassesBetween(device, timestampMillis, timestampMillis);
    long pass = (sinceStart >= 0 ? sinceStart : -sinceStart - LATENESS_MILLIS) / intervalMillis;
    if (earlier.count() > 0) {
      pass = earlier.newest();
    } else if (pass < 0) {
      return NO_PASS;
    }
    return timestampMillis(device, pass) == timestampMillis ? pass : NO_PASS;
  }

  /** Passes in the order of their times, from the newest to the oldest. */
  public record Passes(long newest, int count, int direction) {
    public long get(int index) {
      return newest + (long) index * direction;
    }
  }

  /** Returns every pass that may have a row in a window of less than an hour, and a few more. */
  public Passes passesBetween(long fromMillis, long toMillis) {
    long start = workload.startMillis();
    if (toMillis >= start) {
      long newest = (toMillis - start) / intervalMillis;
      long oldest = Math.max(0, (fromMillis - start) / intervalMillis - 1);
      return new Passes(newest, (int) (newest - oldest + 1), -1);
    }
    long newest = Math.max(0, (start - LATENESS_MILLIS - toMillis) / intervalMillis);
    long oldest = Math.floorDiv(start - LATENESS_MILLIS - fromMillis, intervalMillis);
    return new Passes(newest, (int) Math.max(0, oldest - newest + 1), 1);
  }

  int linesPerPass() {
    return devices * workload.linesPerRow();
  }

  /** Points {@code line} at this fleet's line of the given number. */
  void fill(long number, Line line) {
    long pass = number / linesPerPass();
    int position = (int) (number - pass * linesPerPass());
    int source = workload.shuffled() ? shuffle.itemAt(position, pass) : position;
    line.pointAt(this, source / workload.linesPerRow(), source % workload.linesPerRow(), pass);
  }

  /** The inverse of {@link #fill}. */
  long lineNumber(int device, int field, long pass) {
    int source = workload.scattered() ? device * workload.fields() + field : device;
    return pass * linesPerPass()
        + (workload.shuffled() ? shuffle.positionOf(source, pass) : source);
  }
}
