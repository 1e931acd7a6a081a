package io.skerry.systemtests.queries;

import java.net.URI;
import java.util.List;
import java.util.SplittableRandom;

/**
 * One day of a grid, ten fields a device. Meters report every 15 minutes, and one in 50 is silent
 * for some hours. One device in 1,000 is a substation, which reports every 10 seconds.
 */
record GridDay(int devices, long startSeconds, long seed) {
  static final int DAY_SECONDS = 86_400;
  static final int METER_SECONDS = 900;
  static final int DEVICES_PER_ZONE = 2000;
  static final int DEVICES_PER_SUBSTATION = 1000;

  private static final int SUBSTATION_SECONDS = 10;
  private static final int DEVICES_PER_SITE = 100;
  private static final int DEVICES_PER_REQUEST = 1000;
  private static final int SENDERS = 6;
  private static final List<String> FIELDS =
      List.of(
          "voltage",
          "current",
          "power",
          "reactive",
          "factor",
          "frequency",
          "temperature",
          "thd",
          "signal",
          "demand");

  /** The time of the last meter readings. */
  long endSeconds() {
    return startSeconds + DAY_SECONDS - METER_SECONDS;
  }

  /** Writes the day in time order. */
  void writeTo(URI store) throws Exception {
    int requestsPerRound = Math.ceilDiv(devices, DEVICES_PER_REQUEST);
    int requests = requestsPerRound * (DAY_SECONDS / METER_SECONDS);
    Senders.write(
        store,
        SENDERS,
        requests,
        request ->
            lines(
                (int) request / requestsPerRound,
                (int) request % requestsPerRound * DEVICES_PER_REQUEST));
  }

  private String lines(int round, int firstDevice) {
    var out = new StringBuilder(256 * DEVICES_PER_REQUEST);
    var noise = new SplittableRandom(seed + (long) round * devices + firstDevice);
    long seconds = startSeconds + (long) round * METER_SECONDS;
    for (int device = firstDevice;
        device < Math.min(devices, firstDevice + DEVICES_PER_REQUEST);
        device++) {
      if (device % DEVICES_PER_SUBSTATION == 0) {
        for (int offset = 0; offset < METER_SECONDS; offset += SUBSTATION_SECONDS) {
          line("substation", device, seconds + offset, noise, out);
        }
      } else if (device % 50 != 7 || (round + device) % 96 > 12) {
        line("meter", device, seconds, noise, out);
      }
    }
    return out.toString();
  }

  private void line(
      String kind, int device, long seconds, SplittableRandom noise, StringBuilder out) {
    out.append(kind)
        .append(",device=d")
        .append(device)
        .append(",site=s")
        .append(device / DEVICES_PER_SITE);
    out.append(",zone=z").append(device / DEVICES_PER_ZONE);
    var levels = new SplittableRandom(seed - device);
    double daily = 1 + Math.sin(2 * Math.PI * (double) seconds / DAY_SECONDS);
    for (int field = 0; field < FIELDS.size(); field++) {
      int hundredths =
          levels.nextInt(100, 24_000)
              + (int) (daily * 40 * field)
              + noise.nextInt(4 << (field % 6));
      out.append(field == 0 ? ' ' : ',').append(FIELDS.get(field)).append('=');
      out.append(hundredths / 100).append('.').append(hundredths / 10 % 10).append(hundredths % 10);
    }
    out.append(' ').append(seconds).append('\n');
  }
}
