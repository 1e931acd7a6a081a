package io.skerry.ingest;

import static io.skerry.ingest.body.Protobuf.FIXED_64;
import static io.skerry.ingest.body.Protobuf.SIZED;
import static io.skerry.ingest.body.Protobuf.VARINT;
import static java.nio.charset.StandardCharsets.ISO_8859_1;

import io.airlift.compress.v3.MalformedInputException;
import io.skerry.base.bytes.ByteReader;
import io.skerry.base.bytes.MalformedException;
import io.skerry.base.bytes.Slice;
import io.skerry.ingest.body.Gzip;
import io.skerry.ingest.body.SnappyStart;
import io.skerry.ingest.request.Precision;
import io.skerry.rows.Freshness;
import java.io.ByteArrayInputStream;
import java.io.IOException;
import java.io.InputStream;
import java.util.List;
import java.util.Set;
import java.util.function.BiConsumer;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/**
 * Where each protocol has its timestamps. An overloaded gateway reads a body's first few, for a
 * small part of the cost of parsing it, to choose which bodies to parse first.
 */
public enum BodyFormat {
  LINES(BodyFormat::sampleLines),
  JSON_LINES(after("\"timestamps\"\\s*+:\\s*+\\[")),
  OTLP_JSON(after("\"time(?:UnixNano|_unix_nano)\"\\s*+:")),

  /** A series, a sample, its time. */
  REMOTE_WRITE(inFields(List.of(Set.of(1, 5), Set.of(2), Set.of(2)))),

  /** A resource, a scope, a metric, its data of any type, a point, its time. */
  OTLP(
      inFields(
          List.of(Set.of(1), Set.of(2), Set.of(2), Set.of(5, 7, 9, 10, 11), Set.of(1), Set.of(3))));

  private static final int FIRST_BYTES = 2 << 10;

  /** Remote write 2.0 has all its texts before the first sample. */
  private static final int MAX_BYTES = 256 << 10;

  @SuppressWarnings("ImmutableEnumChecker") // They have no state.
  private final BiConsumer<Slice, Freshness> sampler;

  BodyFormat(BiConsumer<Slice, Freshness> sampler) {
    this.sampler = sampler;
  }

  /** A body that shows no timestamp counts as live. If it is broken, its parser will say so. */
  public boolean isBackFill(Slice body, boolean gzip, long wallMillis) {
    var sample = new Freshness(wallMillis);
    try {
      boolean more = true;
      for (int size = FIRST_BYTES; size <= MAX_BYTES && more && sample.isEmpty(); size *= 2) {
        Slice start = start(body.slice(0, Math.min(body.length(), MAX_BYTES)), gzip, size);
        more = start.length() >= size;
        sampler.accept(start, sample);
      }
    } catch (IOException
        | IllegalArgumentException
        | MalformedException
        | MalformedInputException broken) {
      return false;
    }
    return sample.isBackFill();
  }

  private Slice start(Slice body, boolean gzip, int bytes) throws IOException {
    if (this == REMOTE_WRITE) {
      return SnappyStart.of(body, bytes);
    } else if (!gzip) {
      return body.slice(0, Math.min(bytes, body.length()));
    }
    try (InputStream in =
        Gzip.open(new ByteArrayInputStream(body.array(), body.offset(), body.length()))) {
      return Slice.of(in.readNBytes(bytes));
    }
  }

  private static void sampleLines(Slice start, Freshness sample) {
    String text = text(start);
    for (int from = 0, end; (end = text.indexOf('\n', from)) >= 0; from = end + 1) {
      String line = text.substring(from, end).strip();
      if (!line.isEmpty() && line.charAt(0) != '#') {
        String last = line.substring(line.lastIndexOf(' ') + 1);
        boolean timed = last.chars().allMatch(c -> c == '-' || Character.isDigit(c));
        add(sample, timed ? Long.parseLong(last) : Long.MAX_VALUE);
      }
    }
  }

  /** Samples the JSON numbers that follow a pattern. */
  private static BiConsumer<Slice, Freshness> after(String pattern) {
    Pattern timestamp = Pattern.compile(pattern + "\\s*+\"?(-?\\d{1,19})");
    return (start, sample) -> {
      for (Matcher found = timestamp.matcher(text(start)); found.find(); ) {
        add(sample, Long.parseLong(found.group(1)));
      }
    };
  }

  /** Samples protocol buffers, given the fields' numbers at each depth. */
  private static BiConsumer<Slice, Freshness> inFields(List<Set<Integer>> path) {
    return (start, sample) -> {
      try {
        sampleMessage(start, path, sample);
      } catch (MalformedException cutShort) {
        // The start of a body nearly always ends inside a field.
      }
    };
  }

  private static void sampleMessage(Slice message, List<Set<Integer>> path, Freshness sample) {
    int lastTag = 0;
    boolean onPath = false;
    for (var in = new ByteReader(message); in.hasRemaining(); ) {
      int tag = in.readVarInt();
      onPath = tag == lastTag ? onPath : path.getFirst().contains(tag >>> 3);
      lastTag = tag;
      int type = tag & 7;
      if (type == SIZED) {
        Slice field = in.read(Math.min(in.readVarInt(), in.remaining()));
        if (onPath && path.size() > 1) {
          sampleMessage(field, path.subList(1, path.size()), sample);
        }
      } else if (type == VARINT || type == FIXED_64) {
        long number = type == VARINT ? in.readVarLong() : in.readLong();
        if (onPath && path.size() == 1) {
          add(sample, number);
        }
      } else {
        in.skip(Integer.BYTES);
      }
    }
  }

  /** Near the present, a timestamp's size tells its unit. */
  private static void add(Freshness sample, long time) {
    sample.add(Math.max(0, time) * Precision.guessNanos(time));
  }

  private static String text(Slice bytes) {
    return new String(bytes.array(), bytes.offset(), bytes.length(), ISO_8859_1);
  }
}
