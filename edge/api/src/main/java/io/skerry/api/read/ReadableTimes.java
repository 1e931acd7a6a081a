package io.skerry.api.read;

import java.time.Instant;
import java.time.ZoneId;
import java.time.format.DateTimeFormatter;

/** Writes times as RFC 3339 does. Series mostly share their times, so recent ones are kept. */
final class ReadableTimes {
  private static final int SLOT_BITS = 13;
  private static final long SPREAD = 0x9E3779B97F4A7C15L;

  private final DateTimeFormatter format;
  private final boolean inNanos;
  private final long[] times = new long[1 << SLOT_BITS];
  private final String[] texts = new String[1 << SLOT_BITS];

  ReadableTimes(ZoneId zone, boolean inNanos) {
    format = DateTimeFormatter.ISO_OFFSET_DATE_TIME.withZone(zone);
    this.inNanos = inNanos;
  }

  String of(long time) {
    int slot = (int) ((time * SPREAD) >>> (Long.SIZE - SLOT_BITS));
    if (texts[slot] == null || times[slot] != time) {
      times[slot] = time;
      texts[slot] =
          format.format(inNanos ? Instant.EPOCH.plusNanos(time) : Instant.ofEpochMilli(time));
    }
    return texts[slot];
  }
}
