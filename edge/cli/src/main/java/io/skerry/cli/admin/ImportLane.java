package io.skerry.cli.admin;

import static java.nio.charset.StandardCharsets.US_ASCII;

import io.skerry.base.bytes.ByteWriter;
import io.skerry.base.bytes.Slice;
import io.skerry.ingest.request.Limits;
import io.skerry.series.retention.RestoredWrites;
import java.io.ByteArrayInputStream;
import java.io.IOException;
import java.io.InterruptedIOException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.Future;
import java.util.concurrent.FutureTask;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.concurrent.atomic.AtomicLong;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;
import tools.jackson.databind.JsonNode;

/**
 * Cuts series into requests and sends them one after the other, while the next is being filled. A
 * series always takes the same lane, so that of two values for one time the later still wins.
 */
final class ImportLane {
  /**
   * What all lanes have had answered.
   *
   * @param bodyBytes where a body ends. It starts under nginx's limit of 1 MiB, and falls with each
   *     413
   */
  record Totals(
      AtomicLong stored, AtomicLong rejected, AtomicInteger bodyBytes, AtomicBoolean overtaken) {
    Totals() {
      this(new AtomicLong(), new AtomicLong(), new AtomicInteger(960 << 10), new AtomicBoolean());
    }
  }

  /** A gateway spells out the labels for each point. This keeps it under its large requests. */
  private static final int ROWS_BYTES = 3 << 20;

  private static final int ROW_OVERHEAD_BYTES = 24;
  private static final int ROWS_OF_A_BUCKET = 7;
  private static final int TIMESTAMP_BYTES = 22;
  private static final Duration PATIENCE = Duration.ofMinutes(5);
  private static final Duration RETRY_GAP = Duration.ofSeconds(1);
  private static final String PARTIAL = "partial write: ";
  private static final Pattern BETWEEN_CAUSES = Pattern.compile("; (?=line \\d{1,9}: )");
  private static final Pattern LINE = Pattern.compile("line (\\d{1,9})(?=: )");

  private final ClusterClient client;
  private final String url;
  private final Totals totals;
  private final int pointsMax;
  private final ByteWriter body = new ByteWriter();
  private final ByteWriter times = new ByteWriter();

  /** Where in the files each line of the body came from. */
  private final List<String> origins = new ArrayList<>();

  private long rowsBytes;
  private int points;
  private @Nullable Future<?> sending;

  ImportLane(ClusterClient client, String url, Totals totals) {
    this(client, url, totals, Integer.MAX_VALUE);
  }

  private ImportLane(ClusterClient client, String url, Totals totals, int pointsMax) {
    this.pointsMax = pointsMax;
    this.client = client;
    this.url = url;
    this.totals = totals;
  }

  void add(SeriesReader.Series series) throws IOException {
    add(series, series.where());
  }

  private void add(SeriesReader.Series series, String origin) throws IOException {
    for (long left = series.values().count(); left > 0; ) {
      origins.add(origin);
      left -= addLine(series, left);
      if (isFull(0) || origins.size() == Limits.NAMED_JSON_LINES) {
        flush();
      }
    }
  }

  /** Starts to send what has been added, once the request before it is answered. */
  void flush() throws IOException {
    await();
    if (points > 0) {
      byte[] request = body.toArray();
      List<String> lines = List.copyOf(origins);
      int count = points;
      var task = new FutureTask<>(() -> send(request, lines, count));
      Thread.ofPlatform().daemon().start(task);
      sending = task;
    }
    body.reset();
    origins.clear();
    rowsBytes = 0;
    points = 0;
  }

  void await() throws IOException {
    try {
      if (sending != null) {
        sending.get();
      }
    } catch (ExecutionException failure) {
      throw new IOException(
          Objects.requireNonNullElse(failure.getCause(), failure).getMessage(), failure);
    } catch (InterruptedException stopped) {
      Thread.currentThread().interrupt();
      throw new InterruptedIOException();
    }
  }

  /** Adds as many of a series' remaining points as fit, and returns how many. */
  private int addLine(SeriesReader.Series series, long left) throws IOException {
    body.write(series.head());
    int count = 0;
    times.reset();
    for (; count < left && (count == 0 || !isFull(count)); count++) {
      times.writeByte(count == 0 ? '[' : ',');
      series.timestamps().copyNext(times);
      int before = append(count == 0 ? ",\"values\":[" : ",").size();
      series.values().copyNext(body);
      int rows = series.ofBuckets() ? ROWS_OF_A_BUCKET : 1;
      rowsBytes += body.size() - before + rows * (series.head().length() + ROW_OVERHEAD_BYTES);
    }
    append("],\"timestamps\":").write(times.slice());
    append("]}\n");
    points += count;
    return count;
  }

  /** With so many more points, whose timestamps are yet to be written. */
  private boolean isFull(int more) {
    return rowsBytes >= ROWS_BYTES
        || points + more >= pointsMax
        || body.size() + more * TIMESTAMP_BYTES >= totals.bodyBytes().get();
  }

  private ByteWriter append(String ascii) {
    body.write(Slice.of(ascii.getBytes(US_ASCII)));
    return body;
  }

  /**
   * Sends a request until it is answered for good. A repeat is safe, as points have their times.
   */
  private long send(byte[] request, List<String> lines, int count)
      throws IOException, InterruptedException {
    long deadline = System.nanoTime() + PATIENCE.toNanos();
    while (true) {
      String delay;
      try {
        ClusterClient.Answer answer = client.upload(url, request);
        if (answer.status() == 413) {
          return sendInHalves(request, lines, count);
        } else if (answer.status() == 409 && url.contains("&" + RestoredWrites.PARAMETER + "=")) {
          totals.overtaken().set(true);
          return totals.stored().get();
        } else if (answer.status() / 100 != 5) {
          return record(answer, lines, count);
        }
        delay = "HTTP " + answer.status() + ": " + answer.json().path("error").asString("");
      } catch (ClusterClient.NoAnswer unreachable) {
        delay = unreachable.getMessage();
      }
      if (System.nanoTime() - deadline > 0) {
        throw new IOException("gave up after " + PATIENCE.toMinutes() + " minutes of " + delay);
      }
      System.err.println("trying again after " + delay);
      Thread.sleep(RETRY_GAP);
    }
  }

  /** For a request that is over the limit of a proxy. Its points keep their order. */
  private long sendInHalves(byte[] request, List<String> lines, int count) throws IOException {
    if (count == 1) {
      throw new IOException(
          "%s: a proxy refuses even one point, in %d bytes (HTTP 413); raise its limit on bodies"
              .formatted(lines.getFirst(), request.length));
    }
    totals.bodyBytes().accumulateAndGet(request.length / 2, Math::min);
    var smaller = new ImportLane(client, url, totals, Math.ceilDiv(count, 2));
    try (var reader = new SeriesReader("", new ByteArrayInputStream(request), 2 * request.length)) {
      for (String origin : lines) {
        smaller.add(Objects.requireNonNull(reader.next()), origin);
      }
    }
    smaller.flush();
    smaller.await();
    return totals.stored().get();
  }

  private long record(ClusterClient.Answer answer, List<String> lines, int count)
      throws IOException {
    JsonNode problem = answer.json();
    String error = problem.path("error").asString("");
    if (!error.startsWith(PARTIAL)) {
      ClusterClient.check(url, answer);
      return totals.stored().addAndGet(count);
    }
    System.err.println(describe(error.substring(PARTIAL.length()), lines));
    long stored = problem.path("stored").asLong(0);
    totals.rejected().addAndGet(count - stored);
    return totals.stored().addAndGet(stored);
  }

  /** One cause to a line, with its place in the files. A token's limit names no line of its own. */
  private static String describe(String causes, List<String> lines) {
    List<String> described = new ArrayList<>();
    for (String cause : BETWEEN_CAUSES.split(causes, -1)) {
      Matcher line = LINE.matcher(cause);
      described.add(
          line.lookingAt()
              ? lines.get(Math.clamp(Integer.parseInt(line.group(1)), 1, lines.size()) - 1)
                  + cause.substring(line.end())
              : "from %s to %s: %s".formatted(lines.getFirst(), lines.getLast(), cause));
    }
    return String.join(System.lineSeparator(), described);
  }
}
