package io.skerry.sim.cluster;

import static org.assertj.core.api.Assertions.assertThat;

import io.skerry.base.bytes.Slice;
import io.skerry.base.cluster.Role;
import io.skerry.logclient.LogMessage;
import io.skerry.query.protocol.Chunks;
import io.skerry.query.protocol.ReadMessage;
import io.skerry.query.protocol.ReadTask;
import io.skerry.series.Labels;
import io.skerry.series.Matcher;
import io.skerry.series.Selection;
import io.skerry.sim.history.Write;
import io.skerry.testkit.SimWorld;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import java.util.TreeSet;
import java.util.stream.IntStream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** What a read that names no partition costs, among 24 regions that each have a few files. */
final class SmallReadsTest {
  private static final Duration PATIENCE = Duration.ofSeconds(20);

  private final SimCluster cluster =
      new SimCluster(1, new Shape(3, 3, 1, 2, 24, 6, 0, 64 << 20, 0));
  private final SimWorld world = cluster.world();
  private final List<Integer> scanned = new ArrayList<>();
  private final List<String> askedNodes = new ArrayList<>();
  private final Set<String> askedTheLog = new TreeSet<>();

  @BeforeEach
  void fill() {
    world.hosts().forEach(cluster::start);
    cluster.awaitReady(PATIENCE);
    for (int flush = 0; flush < 3; flush++) {
      new Clients(cluster).writeEveryRegion(PATIENCE);
      write("x,meter=m" + flush, "v");
      new Operator(cluster).flush(PATIENCE);
    }
    world.network().addFilter(this::observe);
  }

  @Test
  void onlyRegionsWithAMatchAreScannedAndOnlyTheGatewayAsksTheLog() {
    assertThat(list(Matcher.equal("meter", "absent"))).isEmpty();
    assertThat(scanned).isEmpty();
    assertThat(list(Matcher.equal("meter", "m0"))).hasSize(1);
    assertThat(scanned).hasSize(1);
    assertThat(askedTheLog).containsExactly("g1");
  }

  @Test
  void aGatewayAsksOnlyNodesWithAMatchOrANewKey() {
    // A new key is logged in two entries in a row. This is the second for the last of them.
    write("x,meter=m1", "v");
    Matcher absent = Matcher.equal("meter", "absent");
    assertThat(nodesAskedFor(absent)).isEqualTo(3);
    assertThat(nodesAskedFor(absent)).isZero();
    assertThat(nodesAskedFor(Matcher.equal("meter", "m1"))).isOne();

    write("x,meter=m1", "v");
    new Operator(cluster).flush(PATIENCE);
    assertThat(nodesAskedFor(absent)).isZero();
    write("x,meter=new", "v");
    assertThat(nodesAskedFor(absent)).isOne();
    assertThat(nodesAskedFor(absent)).isZero();
    write("x,meter=new", "v");
    assertThat(nodesAskedFor(absent)).isOne();
    assertThat(nodesAskedFor(absent)).isZero();
    write("x,meter=new", "v");
    assertThat(nodesAskedFor(absent)).isZero();
  }

  @Test
  void manyKeysAreCopiedOverSeveralReadsAndUsedOnlyWhenWhole() {
    write(IntStream.range(0, 15_000).mapToObj(meter -> "x,meter=n" + meter).toList(), "v");
    assertThat(nodesAskedFor(Matcher.equal("meter", "absent"))).isEqualTo(3);
    assertThat(nodesAskedFor(Matcher.equal("meter", "absent"))).isEqualTo(3);
    for (int meter = 14_999; meter >= 0; meter -= 1_111) {
      assertThat(list(Matcher.equal("meter", "n" + meter))).hasSize(1);
    }
    assertThat(nodesAskedFor(Matcher.equal("meter", "absent"))).isZero();
  }

  @Test
  void aNewSeriesShowsBeforeItsLeaderWouldHearOfTheCommit() {
    for (int meter = 0; meter < 5; meter++) {
      assertThat(list(Matcher.equal("meter", "new" + meter))).isEmpty();
      write("x,meter=new" + meter, "v");
      assertThat(list(Matcher.equal("meter", "new" + meter))).hasSize(1);
    }
  }

  @Test
  void aMetricThatIsKeptApartIsFoundByItsStoredName() {
    write("a_b,meter=clash", "c");
    write("a,meter=clash", "b_c");
    List<Labels> stored = list(Matcher.equal("meter", "clash"));
    assertThat(stored).hasSize(2);
    for (Labels series : stored) {
      assertThat(list(Matcher.metric(series.metric()))).containsExactly(series);
    }
  }

  @Test
  void storageNodesAskTheLogForAGatewayThatCannot() {
    String log = world.hosts(Role.LOG).getFirst().id();
    world.network().cut("g1", log);
    assertThat(list(Matcher.equal("meter", "m0"))).hasSize(1);
    assertThat(askedTheLog).anyMatch(node -> node.startsWith("s"));

    long beganNanos = world.nowNanos();
    assertThat(list(Matcher.equal("meter", "m1"))).hasSize(1);
    assertThat(Duration.ofNanos(world.nowNanos() - beganNanos)).isLessThan(Duration.ofMillis(50));
    assertThat(scanned).hasSize(2);
  }

  private boolean observe(String from, String to, Object message) {
    if (message instanceof LogMessage.Confirm confirm && confirm.regions().length > 0) {
      askedTheLog.add(from);
    } else if (message instanceof ReadMessage.Open) {
      askedNodes.add(to);
    } else if (message instanceof ReadMessage.Page page) {
      page.chunkEnd().ifPresent(progress -> scanned.addAll(progress.finished()));
    }
    return true;
  }

  private int nodesAskedFor(Matcher matcher) {
    askedNodes.clear();
    list(matcher);
    return askedNodes.size();
  }

  private void write(String measurementAndTags, String field) {
    write(List.of(measurementAndTags), field);
  }

  private void write(List<String> rows, String field) {
    SimCluster.Gateway gateway = cluster.anyGateway().orElseThrow();
    Write write = cluster.history().begin(gateway.host().id(), world.nowNanos());
    var line = new StringBuilder();
    rows.forEach(row -> Writers.addLine(line, row, 0, field + "=1", Writers.NOW_NANOS));
    new Writers(cluster, new Fleet(cluster)).send(gateway, write, line, _ -> {});
    world.await("a write", PATIENCE, () -> write.outcome() == Write.Outcome.ACKNOWLEDGED);
  }

  private List<Labels> list(Matcher matcher) {
    var task = new ReadTask.ListSeries(List.of(ReadTask.Filter.of(Selection.of(matcher))));
    List<Slice> chunks = new ArrayList<>();
    List<Boolean> ends = new ArrayList<>();
    new SelectiveReads(cluster)
        .read(task, chunks::add, () -> ends.add(true), () -> ends.add(false));
    world.await("a read", PATIENCE, () -> ends.contains(true));
    return chunks.stream().flatMap(chunk -> Chunks.readLabels(chunk).stream()).toList();
  }
}
