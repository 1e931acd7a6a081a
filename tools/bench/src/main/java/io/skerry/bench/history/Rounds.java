package io.skerry.bench.history;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.skerry.bench.history.Timing.Asked;
import io.skerry.bench.store.ConnectionPool;
import io.skerry.bench.store.Store;
import io.skerry.bench.store.StoreKind;
import io.skerry.bench.wire.Connection;
import java.io.IOException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.regex.Pattern;

/** Asks a loaded store its questions, one at a time. Answers are checked once the clock stops. */
public final class Rounds {
  /** VictoriaMetrics looks every 5 s whether old points have come, and then empties its cache. */
  private static final Duration PEER_CACHE_RESET = Duration.ofSeconds(6);

  private final Store store;
  private final ConnectionPool connections;
  private final Model model;
  private final List<Question> questions;
  private final Map<Case, Samples> samples = new LinkedHashMap<>();

  /** Starts from the time, so that no earlier run has asked the same. */
  private long variant = System.currentTimeMillis() * 1000;

  private record Case(String question, Asked asked) {}

  private static final class Samples {
    final List<Double> millis = new ArrayList<>();
    final Checks checks = new Checks();
    double cpuSeconds;
  }

  public Rounds(Loaded loaded, Store store, ConnectionPool connections, Pattern only) {
    this.store = store;
    this.connections = connections;
    this.model = new Model(loaded, store.kind());
    this.questions = Question.ALL.stream().filter(q -> only.matcher(q.name()).find()).toList();
    if (questions.isEmpty()) {
      List<String> names = Question.ALL.stream().map(Question::name).toList();
      throw new IllegalArgumentException(only + " matches none of: " + String.join("; ", names));
    }
  }

  public Loaded loaded() {
    return model.loaded();
  }

  /**
   * Gives each question an equal share of the time. For a cold run they ask about other days, which
   * compiles the store's code and leaves the last year uncached.
   */
  public void warmUp(Duration time, boolean cold) throws IOException {
    Loaded.Days days = cold ? loaded().firstQuarter() : loaded().lastYear();
    for (Question question : questions) {
      long end = System.nanoTime() + time.toNanos() / questions.size();
      for (int turn = -1; System.nanoTime() < end; turn--) {
        send(question.path(model.history(), loaded().meterOf(turn), days, ++variant));
      }
    }
  }

  /** Asks each question about the meter of the round that is so many ahead. */
  public void askFirst(int ahead) throws IOException {
    variant++;
    askAll(loaded().meterOf(loaded().rounds() + ahead), Asked.FIRST);
  }

  /** Asks each question so that it is cached, then again, and then after a correction. */
  public void askAgainAndCorrect() throws IOException, InterruptedException {
    variant++;
    int meter = loaded().meterOf(loaded().rounds());
    for (Question question : questions) {
      send(question.path(model.history(), meter, loaded().lastYear(), variant));
    }
    askAll(meter, Asked.AGAIN);
    new Loader(model.history(), store, connections).send(List.of(model.correct()));
    if (store.kind() == StoreKind.VICTORIA_METRICS) {
      store.kind().flush(store.client());
      Thread.sleep(PEER_CACHE_RESET);
    }
    askAll(meter, Asked.CORRECTED);
  }

  private void askAll(int meter, Asked asked) throws IOException {
    for (Question question : questions) {
      Samples own = samples.computeIfAbsent(new Case(question.name(), asked), _ -> new Samples());
      String path = question.path(model.history(), meter, loaded().lastYear(), variant);
      store.meter().reset();
      long start = System.nanoTime();
      Connection.Reply reply = send(path);
      own.millis.add((System.nanoTime() - start) / 1e6);
      store.meter().sample();
      store.meter().cpuSecondsByRole().values().forEach(seconds -> own.cpuSeconds += seconds);
      if (reply.status() == 200) {
        question.check(reply.content(), model, meter, loaded().lastYear(), own.checks);
      } else {
        own.checks.fail(reply.status() + " " + new String(reply.content().readNBytes(200), UTF_8));
      }
    }
  }

  private Connection.Reply send(String path) throws IOException {
    return connections.post(path, "Accept-Encoding: gzip\r\n", new byte[0], 0);
  }

  public List<Timing> timings() {
    List<Timing> timings = new ArrayList<>();
    samples.forEach(
        (key, own) ->
            timings.add(
                new Timing(
                    key.question,
                    key.asked,
                    own.millis.stream().sorted().toList(),
                    own.cpuSeconds * 1000 / own.millis.size(),
                    own.checks.values,
                    own.checks.wrong,
                    own.checks.firstWrong)));
    return timings;
  }
}
