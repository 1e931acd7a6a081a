package io.skerry.systemtests.history;

import io.skerry.bench.check.ExportReader;
import io.skerry.bench.store.StoreClient;
import java.io.IOException;
import java.net.ConnectException;
import java.net.URI;
import java.net.http.HttpClient;
import java.net.http.HttpRequest;
import java.net.http.HttpResponse;
import java.net.http.HttpTimeoutException;
import java.time.Duration;
import java.util.BitSet;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import tools.jackson.databind.JsonNode;

/** The requests of one writer and of its readers, each of which it adds to the history. */
final class Probe {
  static final int DEVICES = 16;

  private static final Duration PATIENT = Duration.ofSeconds(35);

  /** Every other writer hangs up early, which leaves requests in doubt to race with later ones. */
  private static final Duration IMPATIENT = Duration.ofMillis(600);

  /**
   * Then it waits once, or a cluster that is merely slower than its patience would look stalled.
   */
  private static final int MOST_HANG_UPS_IN_A_ROW = 8;

  private static final Duration GLANCE = Duration.ofMillis(200);

  /** Entries are a millisecond apart, from this long ago. The register lies after them all. */
  private static final Duration AGE = Duration.ofHours(2);

  private static final int REGISTER_OFFSET_MILLIS = 3_600_000;

  private final StoreClient client;
  private final StoreClient hastyClient;
  private final @Nullable String token;
  private final History history;
  private final int writer;
  private final String run;
  private final long originMillis = System.currentTimeMillis() - AGE.toMillis();
  private final HttpClient http =
      HttpClient.newBuilder().version(HttpClient.Version.HTTP_1_1).build();
  private volatile int sent;
  private int hangUps;

  Probe(List<URI> urls, @Nullable String token, History history, String run, int writer) {
    this.client = new StoreClient(urls, token);
    this.hastyClient = new StoreClient(urls, token, GLANCE);
    this.token = token;
    this.history = history;
    this.run = run;
    this.writer = writer;
  }

  int writer() {
    return writer;
  }

  int sent() {
    return sent;
  }

  /** Sends the next request. Only one thread may call this. */
  Event.Write write(URI gateway) throws InterruptedException {
    int number = sent + 1;
    sent = number;
    boolean patient = writer % 2 == 0 || hangUps == MOST_HANG_UPS_IN_A_ROW;
    HttpRequest.Builder request =
        HttpRequest.newBuilder(gateway.resolve("/write?precision=ms"))
            .timeout(patient ? PATIENT : IMPATIENT)
            .POST(HttpRequest.BodyPublishers.ofString(body(number)));
    if (token != null) {
      request.header("Authorization", "Bearer " + token);
    }
    long start = history.now();
    int status;
    try {
      var response = http.send(request.build(), HttpResponse.BodyHandlers.ofString());
      status = response.statusCode();
      if (status != 204) {
        history.add(new Event.Excuse(writer, start, response.body()));
      }
      boolean retryAfter = response.headers().firstValue("Retry-After").isPresent();
      if (status != 204 && status != 504 && !(status == 503 && retryAfter)) {
        odd(Promise.RIGHT_STATUS, "got " + status + " " + response.body());
      }
    } catch (ConnectException e) {
      status = Event.Write.UNREACHABLE;
    } catch (HttpTimeoutException e) {
      status = patient ? Event.Write.NO_ANSWER : Event.Write.GAVE_UP;
    } catch (IOException e) {
      status = Event.Write.NO_ANSWER;
    }
    hangUps = status == Event.Write.GAVE_UP ? hangUps + 1 : 0;
    Event.Write write = new Event.Write(writer, number, gateway, start, history.now(), status);
    history.add(write);
    return write;
  }

  /** A device's lines lie far apart in the body, so nothing but the store keeps them whole. */
  private String body(int number) {
    StringBuilder lines = new StringBuilder();
    for (String measurement : List.of("entry", "link", "register", "echo")) {
      append(
          lines,
          measurement,
          number,
          measurement.equals("register") ? REGISTER_OFFSET_MILLIS : number);
    }
    append(lines, "link", number, number - 1);
    return lines.toString();
  }

  private void append(StringBuilder lines, String measurement, int number, int time) {
    for (int device = 0; device < DEVICES; device++) {
      lines.append(measurement).append(",probe=").append(run).append(",writer=").append(writer);
      lines.append(",device=").append(writer * DEVICES + device).append(" n=").append(number);
      lines.append("i ").append(originMillis + time).append('\n');
    }
  }

  /** Exports everything from request {@code from} on. */
  void read(boolean follower, int from) throws IOException {
    read(client, selector(), follower, from, IntStream.range(0, DEVICES));
  }

  /** Exports everything from the leaders of any cluster that should hold it. */
  void readAll(StoreClient reader) throws IOException {
    read(reader, selector(), false, 1, IntStream.range(0, DEVICES));
  }

  /**
   * Exports one device from its leader, or gives up soon. With regions partitioned by device this
   * needs only one storage node, so it reaches a deposed leader on the small side of a partition.
   */
  void glance(int device, int from) throws IOException {
    String one = "{probe=\"%s\",device=\"%d\"}".formatted(run, writer * DEVICES + device);
    read(hastyClient, one, false, from, IntStream.of(device));
  }

  private void read(
      StoreClient reader, String selector, boolean follower, int from, IntStream devices)
      throws IOException {
    long millis = originMillis + from;
    String path =
        "/api/v1/export?match%%5B%%5D=%s&start=%d.%03d%s"
            .formatted(
                StoreClient.escape(selector),
                millis / 1000,
                millis % 1000,
                follower ? "&read_from=follower" : "");
    List<BitSet> entries = Stream.generate(BitSet::new).limit(DEVICES).toList();
    List<BitSet> echoes = Stream.generate(BitSet::new).limit(DEVICES).toList();
    List<BitSet> ownLinks = Stream.generate(BitSet::new).limit(DEVICES).toList();
    int[] registers = new int[DEVICES];
    long start = history.now();
    try (ExportReader export = new ExportReader(reader.open("GET", path))) {
      while (export.next()) {
        int device = Integer.parseInt(export.labels().getOrDefault("device", "")) % DEVICES;
        switch (export.labels().getOrDefault("__name__", "")) {
          case "entry_n" -> collect(export, from, entries.get(device));
          case "echo_n" -> collect(export, from, echoes.get(device));
          case "link_n" -> collectOwn(export, from, ownLinks.get(device));
          default -> registers[device] = register(export, registers[device]);
        }
      }
    }
    Map<Integer, Event.View> views = new TreeMap<>();
    for (int device : devices.toArray()) {
      long[] entryWords = entries.get(device).toLongArray();
      views.put(
          device,
          new Event.View(
              entryWords,
              echoes.get(device).toLongArray(),
              ownLinks.get(device).toLongArray(),
              registers[device]));
    }
    history.add(new Event.Read(writer, follower, from, start, history.now(), views));
  }

  private void collect(ExportReader export, int from, BitSet seen) {
    for (int index = 0; index < export.size(); index++) {
      long number = export.timestamp(index) - originMillis;
      if (number < from || number > sent || export.value(index) != (double) number) {
        odd(
            Promise.EXACTLY_ONCE,
            export.labels() + " has " + export.value(index) + " at " + number);
      } else if (seen.get((int) number - from)) {
        odd(Promise.EXACTLY_ONCE, export.labels() + " shows request " + number + " twice");
      } else {
        seen.set((int) number - from);
      }
    }
  }

  private void collectOwn(ExportReader export, int from, BitSet own) {
    for (int index = 0; index < export.size(); index++) {
      long number = export.timestamp(index) - originMillis;
      if (number >= from && export.value(index) == (double) number) {
        own.set((int) number - from);
      } else if (export.value(index) != (double) (number + 1)) {
        odd(
            Promise.EXACTLY_ONCE,
            export.labels() + " has " + export.value(index) + " at " + number);
      }
    }
  }

  private int register(ExportReader export, int earlier) {
    if (earlier != 0
        || export.size() != 1
        || export.timestamp(0) != originMillis + REGISTER_OFFSET_MILLIS) {
      odd(Promise.EXACTLY_ONCE, export.labels() + " is not one point at the register's time");
    }
    return (int) export.value(0);
  }

  /** Counts the entries with an aggregation, which the storage nodes compute in parts. */
  void count() throws IOException {
    String query = "sum(count_over_time(entry_n" + selector() + "[12h]))";
    long start = history.now();
    JsonNode result = client.get("/api/v1/query?query=" + StoreClient.escape(query));
    double total = Double.parseDouble(result.at("/data/result/0/value/1").asString("0"));
    history.add(new Event.Count(writer, start, history.now(), total / DEVICES));
  }

  private String selector() {
    return "{probe=\"%s\",writer=\"%d\"}".formatted(run, writer);
  }

  private void odd(Promise promise, String what) {
    history.add(new Event.Ruling(history.now(), promise, false, "writer " + writer + ": " + what));
  }
}
