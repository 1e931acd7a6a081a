package io.skerry.base;

import static java.nio.charset.StandardCharsets.UTF_8;

/**
 * How a stored series came by its name, as the number that buffers and files keep. For lines it is
 * the count of bytes in their measurement and its underscore.
 */
public final class Spelling {

  /** That of whatever was flushed before format level 5. */
  public static final int UNRECORDED = 0;

  /** Only other protocols or imports have written the series. */
  public static final int NO_LINE = 1;

  private Spelling() {}

  public static int of(String measurement) {
    return measurement.getBytes(UTF_8).length + 1;
  }

  public static boolean isOfLines(int spelling) {
    return spelling > NO_LINE;
  }

  /** Empty unless it is of lines. */
  public static String measurement(int spelling, String metric) {
    return isOfLines(spelling) ? new String(metric.getBytes(UTF_8), 0, spelling - 1, UTF_8) : "";
  }

  /** Whether lines can give a name in several ways. */
  public static boolean mayDiffer(String metric) {
    return metric.indexOf('_') < metric.lastIndexOf('_');
  }

  /** That of a series of which two parts have these. */
  public static int join(int older, int newer) {
    if (isOfLines(newer)) {
      return newer;
    }
    return isOfLines(older) ? older : Math.min(older, newer);
  }
}
