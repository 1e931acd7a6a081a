package io.skerry.bench.day;

import io.skerry.bench.answers.AnswerCheck;
import io.skerry.bench.answers.AnswerCheck.Finding;
import io.skerry.bench.answers.Selection.Label;
import io.skerry.bench.day.ReadClient.Request;
import io.skerry.bench.grid.Mix;
import io.skerry.bench.wire.Connection;
import java.io.IOException;
import java.util.HashSet;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.concurrent.ArrayBlockingQueue;
import java.util.concurrent.ThreadPoolExecutor;
import java.util.concurrent.TimeUnit;

/** Checks every answer on threads of its own, so that no read waits for that, and keeps count. */
public final class AnswerTally implements AutoCloseable {
  private static final int THREADS = 2;
  private static final int MAX_WAITING = 4096;

  /**
   * The answers of a whole run, with its warm-up.
   *
   * @param exactValues values that no write under way could have changed
   * @param firstErrors for each status other than 200, the first text that came with it
   */
  public record Result(
      long checked,
      long values,
      long exactValues,
      long wrong,
      String firstWrong,
      Map<String, String> firstErrors) {}

  private final long startMillis = System.currentTimeMillis();
  private final boolean peer;
  private final ThreadPoolExecutor threads =
      new ThreadPoolExecutor(
          THREADS,
          THREADS,
          0,
          TimeUnit.SECONDS,
          new ArrayBlockingQueue<>(MAX_WAITING),
          Thread.ofPlatform().daemon().name("checker").factory(),
          new ThreadPoolExecutor.CallerRunsPolicy());
  private final Map<String, String> firstErrors = new TreeMap<>();
  private long checked;
  private long values;
  private long exactValues;
  private long wrong;
  private String firstWrong = "";

  AnswerTally(boolean peer) {
    this.peer = peer;
  }

  void check(Request request, long askedNanos, Connection.Reply reply) {
    var read = new AnswerCheck.Read(request.query(), askedNanos, System.nanoTime(), peer);
    threads.execute(
        () -> {
          try {
            add(AnswerCheck.check(read, reply.content(), stepsToCheck(request, askedNanos)));
          } catch (IOException | RuntimeException e) {
            add(new Finding(0, 0, request.query().text() + ": " + e));
          }
        });
  }

  /**
   * The last step, which shows how fresh the answer is, one since the run began, and one of the
   * whole span, where late points may lie. A step of the whole fleet is dear, so it gets only one.
   */
  private Set<Long> stepsToCheck(Request request, long random) {
    long end = request.endMillis();
    long step = request.stepMillis();
    int all = (int) ((end - request.startMillis()) / step) + 1;
    int live = Math.clamp((end - startMillis) / step + 1, 1, all);
    Set<Long> steps = new HashSet<>();
    steps.add(end - step * Mix.below(Mix.of(random, 0), live));
    if (request.query().selection().label() != Label.NONE) {
      steps.add(end);
      steps.add(end - step * Mix.below(Mix.of(random, 1), all));
    }
    return steps;
  }

  private synchronized void add(Finding finding) {
    checked++;
    values += finding.values();
    exactValues += finding.exactValues();
    if (!finding.mistake().isEmpty() && wrong++ == 0) {
      firstWrong = finding.mistake();
    }
  }

  synchronized void error(String status, String text) {
    firstErrors.putIfAbsent(status, text.strip());
  }

  /** Waits for the checks under way. */
  @Override
  public void close() {
    threads.close();
  }

  synchronized Result result() {
    return new Result(checked, values, exactValues, wrong, firstWrong, new TreeMap<>(firstErrors));
  }
}
