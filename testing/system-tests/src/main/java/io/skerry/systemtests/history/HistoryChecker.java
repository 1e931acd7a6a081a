package io.skerry.systemtests.history;

import static java.util.stream.Collectors.counting;
import static java.util.stream.Collectors.groupingBy;
import static java.util.stream.Collectors.toList;

import io.skerry.systemtests.history.Event.Away;
import io.skerry.systemtests.history.Event.Count;
import io.skerry.systemtests.history.Event.FailedRead;
import io.skerry.systemtests.history.Event.Fault;
import io.skerry.systemtests.history.Event.Inquest;
import io.skerry.systemtests.history.Event.Read;
import io.skerry.systemtests.history.Event.Ruling;
import io.skerry.systemtests.history.Event.Write;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.stream.LongStream;

/** Holds a finished history against every {@link Promise}. */
public final class HistoryChecker {
  private static final long ANSWER_LIMIT_MICROS = 30_000_000;

  private final History history;
  private final List<Fault> faults;
  private final List<Away> absences;
  private final List<Write> writes;
  private final Map<Integer, List<Write>> writesByWriter;

  public HistoryChecker(History history) {
    this.history = history;
    this.faults = history.all(Fault.class);
    this.absences = history.all(Away.class);
    this.writes = history.all(Write.class);
    this.writesByWriter =
        writes.stream().collect(groupingBy(Write::writer, TreeMap::new, toList()));
  }

  public Findings check() {
    Findings findings = new Findings(faults);
    for (Ruling ruling : history.all(Ruling.class)) {
      findings.test(ruling.promise(), ruling.kept(), ruling.start(), ruling::what);
    }
    List<Read> reads = history.all(Read.class);
    List<Inquest> inquests = history.all(Inquest.class);
    List<Count> counts = history.all(Count.class);
    writesByWriter.forEach(
        (writer, own) -> {
          List<Read> ownReads = reads.stream().filter(read -> read.writer() == writer).toList();
          ReadChecker checker = new ReadChecker(own, ownReads, inquests, findings);
          checker.checkReads();
          faults.stream()
              .filter(fault -> fault.expectation() == Expectation.BYSTANDER)
              .forEach(fault -> checkReadsGoOn(fault, ownReads, findings));
          counts.stream().filter(count -> count.writer() == writer).forEach(checker::check);
        });
    writes.forEach(write -> checkAnswer(write, findings));
    history.all(FailedRead.class).forEach(read -> checkFailure(read, findings));
    for (Fault fault : faults) {
      long pause = longestPauseMillis(fault);
      long limit = fault.expectation().pauseLimitMillis();
      if (limit < Long.MAX_VALUE) {
        findings.test(
            fault.expectation() == Expectation.BYSTANDER
                ? Promise.OTHERS_GO_ON
                : Promise.SHORT_PAUSE,
            pause <= limit,
            fault.start(),
            () -> "writes paused for %d ms, over %d".formatted(pause, limit));
      }
    }
    return findings;
  }

  private void checkAnswer(Write write, Findings findings) {
    if (write.status() == Write.GAVE_UP) {
      return;
    }
    List<Fault> during =
        faults.stream().filter(f -> f.overlaps(write.start(), write.end())).toList();
    long frozen = absences.stream().filter(Away::frozen).mapToLong(it -> it.microsOf(write)).sum();
    boolean inTime = write.end() - write.start() - frozen <= ANSWER_LIMIT_MICROS;
    findings.test(Promise.ANSWERED_IN_TIME, inTime, write.start(), write::toString);
    boolean allowed =
        write.acknowledged()
            || during.stream().anyMatch(fault -> fault.expectation().allows(write));
    boolean bystander = during.stream().anyMatch(f -> f.expectation() == Expectation.BYSTANDER);
    findings.test(
        bystander ? Promise.OTHERS_GO_ON : Promise.RIGHT_STATUS,
        allowed,
        write.start(),
        write::toString);
  }

  private void checkFailure(FailedRead read, Findings findings) {
    boolean excused =
        faults.stream()
            .anyMatch(
                f ->
                    f.expectation() != Expectation.INVISIBLE
                        && f.overlaps(read.start(), read.end()));
    findings.test(Promise.READS_SUCCEED, excused, read.start(), read::toString);
  }

  /** Looks at the gaps between one writer's whole reads, which failed and slow ones widen alike. */
  private static void checkReadsGoOn(Fault fault, List<Read> reads, Findings findings) {
    long[] ends =
        LongStream.concat(
                LongStream.of(fault.start(), fault.end()),
                reads.stream()
                    .filter(read -> !read.follower() && read.devices().size() == Probe.DEVICES)
                    .mapToLong(Read::end)
                    .filter(end -> fault.overlaps(end, end)))
            .sorted()
            .toArray();
    for (int index = 1; index < ends.length; index++) {
      long gapMillis = (ends[index] - ends[index - 1]) / 1000;
      findings.test(
          Promise.OTHERS_GO_ON,
          gapMillis <= fault.expectation().pauseLimitMillis(),
          ends[index - 1],
          () -> "a client's leader reads paused for " + gapMillis + " ms");
    }
  }

  /**
   * Returns the longest that a writer tried without an acknowledgement, during a fault. Requests to
   * a gateway that was away do not count.
   */
  public long longestPauseMillis(Fault fault) {
    long longest = 0;
    for (List<Write> own : writesByWriter.values()) {
      long tryingSince = Long.MAX_VALUE;
      long excused = 0;
      for (Write write : own) {
        if (absences.stream().anyMatch(away -> away.microsOf(write) > 0)) {
          excused += tryingSince < write.start() ? write.end() - write.start() : 0;
          continue;
        }
        tryingSince = Math.min(tryingSince, write.start());
        if (fault.overlaps(tryingSince, write.end())) {
          longest = Math.max(longest, write.end() - tryingSince - excused);
        }
        if (write.acknowledged()) {
          tryingSince = Long.MAX_VALUE;
          excused = 0;
        }
      }
    }
    return longest / 1000;
  }

  /**
   * Says what the clients got during a fault, so that a run with few answers cannot pass unseen.
   */
  public String describe(Fault fault) {
    Map<Integer, Long> statuses =
        writes.stream()
            .filter(write -> fault.overlaps(write.start(), write.end()))
            .collect(groupingBy(Write::status, TreeMap::new, counting()));
    List<Read> reads =
        history.all(Read.class).stream().filter(r -> fault.overlaps(r.start(), r.end())).toList();
    long followers = reads.stream().filter(Read::follower).count();
    long counts =
        history.all(Count.class).stream().filter(c -> fault.overlaps(c.start(), c.end())).count();
    long failed =
        history.all(FailedRead.class).stream()
            .filter(r -> fault.overlaps(r.start(), r.end()))
            .count();
    return "%-32s %5.1f s  pause %5d ms  reads %d leader, %d follower, %d PromQL, %d failed  writes %s"
        .formatted(
            fault.name(),
            (fault.end() - fault.start()) / 1e6,
            longestPauseMillis(fault),
            reads.size() - followers,
            followers,
            counts,
            failed,
            statuses);
  }
}
