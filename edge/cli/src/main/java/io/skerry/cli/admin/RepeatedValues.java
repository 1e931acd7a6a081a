package io.skerry.cli.admin;

import static java.lang.foreign.ValueLayout.JAVA_LONG;
import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static java.nio.file.StandardOpenOption.DELETE_ON_CLOSE;
import static java.nio.file.StandardOpenOption.READ;
import static java.nio.file.StandardOpenOption.WRITE;

import io.skerry.base.bytes.Slice;
import io.skerry.rows.Partitioner;
import java.io.IOException;
import java.lang.foreign.Arena;
import java.lang.foreign.MemorySegment;
import java.math.BigDecimal;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import org.jspecify.annotations.Nullable;

/**
 * Looks for a timestamp with two values in a line of any length. Numbers are compared by their
 * values, and all else by its text. Rising times cost one pass over them.
 *
 * @param integers whether the line tells 2 from 2.0
 */
record RepeatedValues(Spool timestamps, Spool values, boolean integers) {
  /** A slot has the hash of a time, and then that of its value, which is odd. */
  private static final int SLOT_WORDS = 2;

  /** Returns one, and leaves the spools at their starts. A larger table goes to a file. */
  @Nullable String find(int memoryBytes) throws IOException {
    if (timesRise()) {
      return null;
    }
    long bytes = 2 * timestamps.count() * SLOT_WORDS * Long.BYTES;
    if (bytes <= memoryBytes) {
      return search(MemorySegment.ofArray(new long[(int) bytes / Long.BYTES]));
    }
    try (Arena arena = Arena.ofConfined();
        FileChannel file =
            FileChannel.open(
                Files.createTempFile("skerry-import", ""), READ, WRITE, DELETE_ON_CLOSE)) {
      return search(file.map(FileChannel.MapMode.READ_WRITE, 0, bytes, arena));
    }
  }

  private boolean timesRise() throws IOException {
    boolean rise = true;
    BigDecimal last = null;
    for (long left = timestamps.count(); rise && left > 0; left--) {
      BigDecimal time = numberOf(timestamps.next());
      rise = time != null && (last == null || time.compareTo(last) > 0);
      last = time;
    }
    timestamps.rewind();
    return rise;
  }

  private @Nullable String search(MemorySegment table) throws IOException {
    long slots = table.byteSize() / Long.BYTES / SLOT_WORDS;
    String found = null;
    for (long left = timestamps.count(); found == null && left > 0; left--) {
      Slice time = timestamps.next();
      long timeHash = hashOfValue(time);
      long valueHash = (integers ? hashOfText(values.next()) : hashOfValue(values.next())) | 1;
      long slot = Math.unsignedMultiplyHigh(timeHash, slots);
      long earlier;
      while ((earlier = table.getAtIndex(JAVA_LONG, SLOT_WORDS * slot + 1)) != 0
          && table.getAtIndex(JAVA_LONG, SLOT_WORDS * slot) != timeHash) {
        slot = (slot + 1) % slots;
      }
      table.setAtIndex(JAVA_LONG, SLOT_WORDS * slot, timeHash);
      table.setAtIndex(JAVA_LONG, SLOT_WORDS * slot + 1, valueHash);
      if (earlier != 0 && earlier != valueHash) {
        found = new String(time.toArray(), ISO_8859_1);
      }
    }
    timestamps.rewind();
    values.rewind();
    return found;
  }

  /** No two whole numbers that fit a long have the same. */
  private static long hashOfValue(Slice text) {
    BigDecimal number = numberOf(text);
    boolean isNegativeZero =
        number != null && number.signum() == 0 && text.array()[text.offset()] == '-';
    if (number == null || isNegativeZero) {
      return hashOfText(text);
    }
    try {
      return number.longValueExact() * 0x9E37_79B9_7F4A_7C15L;
    } catch (ArithmeticException _) {
      return hashOfText(Slice.of(number.stripTrailingZeros().toString().getBytes(ISO_8859_1)));
    }
  }

  private static long hashOfText(Slice text) {
    return Partitioner.hash(text.array(), text.offset(), text.length());
  }

  private static @Nullable BigDecimal numberOf(Slice text) {
    if (!Character.isDigit(text.array()[text.end() - 1])) {
      return null;
    }
    try {
      return new BigDecimal(new String(text.array(), text.offset(), text.length(), ISO_8859_1));
    } catch (NumberFormatException _) {
      return null;
    }
  }
}
