package io.skerry.bench;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.withinPercentage;

import io.skerry.bench.FakeStore.Flaw;
import io.skerry.bench.check.Verdict;
import io.skerry.bench.check.Verdict.Violation;
import java.net.InetAddress;
import java.net.ServerSocket;
import java.nio.file.Files;
import java.nio.file.Path;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import picocli.CommandLine;

class BenchTest {
  private static final String SMALL = "--series 2k --batch 5 --points 30k --connections 2";

  @ParameterizedTest
  @CsvSource({
    "NONE, --gzip",
    "NONE, --shuffled --fields 13 --shard 1 --shards 2 --hot-percent 20",
    "NONE, --labels 20",
    "NONE, --rate 200k",
    "REFUSES_SOME, --no-retry",
    "DOUBTS_SOME, --no-retry --shuffled",
    "REFUSES_SOME, --connections 8"
  })
  void passesAnHonestStore(Flaw flaw, String options) throws Exception {
    try (FakeStore store = new FakeStore(flaw)) {
      Bench bench = Bench.of(arguments(store, options));
      Report report = bench.write();
      Verdict verdict = bench.check();
      assertThat(report.clientErrors() == 0).isEqualTo(flaw == Flaw.NONE);
      assertThat(verdict.passed()).as(verdict.text()).isTrue();
      assertThat(verdict.points()).isGreaterThan(27_000);
    }
  }

  @ParameterizedTest
  @CsvSource({
    "LOSES_A_BATCH, MISSING",
    "KEEPS_REFUSED, REFUSED_BUT_PRESENT",
    "KEEPS_DUPLICATES, DOUBLED",
    "FIRST_WRITE_WINS, STALE",
    "DROPS_A_DIGIT, NEVER_WRITTEN"
  })
  void catchesAFlaw(Flaw flaw, Violation expected) throws Exception {
    try (FakeStore store = new FakeStore(flaw)) {
      Bench bench = Bench.of(arguments(store, "--no-retry --shuffled"));
      bench.write();
      assertThat(bench.check().violations()).containsKey(expected);
    }
  }

  @ParameterizedTest
  @CsvSource({"NONE, true", "KEEPS_DUPLICATES, false"})
  void checksASampleOfSites(Flaw flaw, boolean passes) throws Exception {
    try (FakeStore store = new FakeStore(flaw)) {
      Bench bench = Bench.of(arguments(store, "--shuffled --check-sites 1"));
      Report report = bench.write();
      Verdict verdict = bench.check();
      assertThat(verdict.passed()).as(verdict.text()).isEqualTo(passes);
      assertThat(verdict.points()).isBetween(report.points() / 4, report.points() * 3 / 4);
    }
  }

  @Test
  void measuresOnTheConnectionsOfTheWarmUp() throws Exception {
    try (FakeStore store = new FakeStore(Flaw.NONE)) {
      Bench bench = Bench.of(arguments(store, "--warmup 1s --rate 20k --points 5k"));
      assertThat(bench.write().points()).isEqualTo(5000);
      assertThat(store.connectionsThatWrote()).isLessThanOrEqualTo(2);
      assertThat(bench.check().passed()).isTrue();
    }
  }

  @Test
  void aSavedLedgerChecksAnyStoreLater(@TempDir Path directory) throws Exception {
    Path ledger = directory.resolve("ledger.json");
    try (FakeStore written = new FakeStore(Flaw.NONE);
        FakeStore empty = new FakeStore(Flaw.NONE)) {
      assertThat(run(written, "--json --no-check --ledger " + ledger)).isZero();
      assertThat(run(written, "--check-ledger " + ledger)).isZero();
      assertThat(run(empty, "--check-ledger " + ledger)).isOne();
    }
  }

  @Test
  void leavesAGatewayThatFallsSilentAndTracesTheResends(@TempDir Path directory) throws Exception {
    Path trace = directory.resolve("trace");
    try (FakeStore store = new FakeStore(Flaw.REFUSES_SOME);
        var silent = new ServerSocket(0, 50, InetAddress.getLoopbackAddress())) {
      String options =
          "--health-checks --no-flush --points 5k --trace "
              + trace
              + " --url http://127.0.0.1:"
              + silent.getLocalPort();
      Bench bench = Bench.of(arguments(store, options));
      Report report = bench.write();

      assertThat(report.firstErrors().get("broken")).doesNotContain("timed out");
      assertThat(report.points()).isEqualTo(5000);
      assertThat(Files.readAllLines(trace))
          .hasSize(100)
          .anyMatch(line -> line.matches("\\d+,\\d+,1,\\d"))
          .anyMatch(line -> line.matches("\\d+,\\d+,\\d,1"));
      assertThat(bench.check().passed()).isTrue();
    }
  }

  private static int run(FakeStore store, String options) {
    return new CommandLine(new BenchCommand()).execute(arguments(store, options));
  }

  @Test
  void timestampsAreSpacedByTheNewPointsAlone() throws Exception {
    try (FakeStore store = new FakeStore(Flaw.NONE)) {
      String[] arguments = arguments(store, "--rate 200k --points 200k");
      Bench bench = Bench.of(arguments);
      bench.write();
      BenchOptions options = new BenchOptions();
      new CommandLine(options).setOverwrittenOptionsAllowed(true).parseArgs(arguments);
      // One second's worth was sent.
      assertThat(bench.check().points())
          .isCloseTo(options.workload().pointsPerSecond(), withinPercentage(0.7));
    }
  }

  private static String[] arguments(FakeStore store, String options) {
    return ("--url " + store.url() + " " + SMALL + " " + options).split(" ", -1);
  }
}
