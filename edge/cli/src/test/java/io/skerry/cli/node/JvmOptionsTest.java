package io.skerry.cli.node;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.skerry.cli.node.JvmOptions.Machine;
import io.skerry.cli.options.ByteSize;
import java.io.IOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;

/** Asks a real JVM what it makes of the options, since some override others. */
class JvmOptionsTest {
  @Test
  void aNodeOfItsOwnTakesItsWholeHeapAtStart() throws Exception {
    assertThat(flags(new StorageOptions(), Machine.OWN))
        .contains("-XX:InitialHeapSize=" + (128 << 20), "-XX:+AlwaysPreTouch");
  }

  @Test
  void aNodeOfALocalClusterStartsWithTheHeapThatItsBufferNeeds() throws Exception {
    var storage = new StorageOptions();
    storage.writeBuffer = new ByteSize(64 << 20);
    assertThat(flags(storage, Machine.CROWDED))
        .contains("-XX:InitialHeapSize=" + (54 << 20), "-XX:MaxHeapSize=" + (128 << 20))
        .contains("-XX:ParallelGCThreads=1", "-XX:InitiatingHeapOccupancyPercent=70")
        .doesNotContain("-XX:+AlwaysPreTouch");
    assertThat(flags(storage, Machine.SHARED))
        .contains("-XX:InitialHeapSize=" + (128 << 20), "-XX:ParallelGCThreads=2")
        .contains("-XX:InitiatingHeapOccupancyPercent=" + 70 * 76 / 128)
        .contains("-XX:G1HeapWastePercent=" + 5 * 76 / 128)
        .doesNotContain("-XX:+AlwaysPreTouch");
    assertThat(new JvmOptions().forNode(storage, Machine.SHARED))
        .anyMatch(option -> option.startsWith("-Dskerry.pagesAhead="));
    assertThat(flags(new GatewayOptions(), Machine.CROWDED))
        .contains("-XX:InitialHeapSize=" + (128 << 20), "-XX:ParallelGCThreads=4");
  }

  @Test
  void anXmxCountsAsTheHeap() {
    var jvm = new JvmOptions("-Xmx4g -Dother=1");
    var gateway = new GatewayOptions();
    assertThat(jvm.fitTo(64L << 30, gateway)).isEmpty();
    assertThat(jvm.forNode(gateway, Machine.OWN))
        .contains("-Dother=1")
        .filteredOn(option -> option.matches("-Xm[sx].*"))
        .containsExactly("-Xmx4096m", "-Xms4096m");
  }

  @Test
  void aStorageNodesYoungGenerationGrowsWithItsHeap() {
    var storage = new StorageOptions();
    storage.writeBuffer = new ByteSize(4L << 30);
    assertThat(new JvmOptions().forNode(storage, Machine.OWN))
        .contains("-XX:MaxNewSize=1024m", "-XX:MaxTenuringThreshold=0", "-XX:ParallelGCThreads=4");
    assertThat(new JvmOptions().forNode(new StorageOptions(), Machine.OWN))
        .contains("-XX:MaxTenuringThreshold=1", "-XX:ParallelGCThreads=2");
  }

  @Test
  void defaultsShrinkToAContainerAndSettingsThatCannotFitAreRefused() {
    var jvm = new JvmOptions();
    var gateway = new GatewayOptions();
    assertThat(jvm.fitTo(3840L << 20, gateway)).isEmpty();
    assertThat(jvm.fitTo(1536L << 20, gateway)).isPresent();
    assertThat(jvm.forNode(gateway, Machine.OWN)).contains("-Xmx1024m");
    assertThat(gateway.bufferBytes() >> 20).isEqualTo(85);
    assertThat(gateway.nominalBufferBytes()).isEqualTo(256 << 20);

    var storage = new StorageOptions();
    storage.writeBuffer = new ByteSize(1L << 30);
    assertThatThrownBy(() -> new JvmOptions().fitTo(2L << 30, storage))
        .hasMessageContainingAll("2048 MiB", "3840 MiB");
  }

  @Test
  void aGatewayGetsAHeapForAllItsBudgetsAndThoseDoNotGrowWithIt() {
    var jvm = new JvmOptions();
    var gateway = new GatewayOptions();
    assertThat(jvm.forNode(gateway, Machine.OWN)).contains("-Xmx3072m");
    for (long heap : List.of(2L << 30, 3L << 30)) {
      assertThat(gateway.queryBytes(heap)).isEqualTo(512 << 20);
      assertThat(gateway.bodyBudgetBytes(heap)).isEqualTo(256 << 20);
    }
    assertThat(gateway.queryBytes(4L << 30)).isEqualTo(1 << 30);

    // A smaller container takes requests of the same size.
    assertThat(jvm.fitTo(2816L << 20, gateway).orElseThrow()).contains("3072");
    assertThat(jvm.forNode(gateway, Machine.OWN)).contains("-Xmx2048m");
    assertThat(gateway.nominalBufferBytes()).isEqualTo(512 << 20);
  }

  @Test
  void aFullBacklogOfWritesAndQueriesLeavesKeysNumbersMostOfTheirMemory() {
    var gateway = new GatewayOptions();
    long heap = gateway.fullHeapBytes();
    long backlog = gateway.bufferBytes() * 5 / 4 + gateway.queryBytes(heap);
    assertThat(gateway.lentToNumbersBytes(heap) - backlog).isEqualTo(384 << 20);
  }

  @Test
  void onALargeMachineAGatewaysHeapMayGrowForKeysNumbersAlone() {
    var jvm = new JvmOptions();
    var gateway = new GatewayOptions();
    assertThat(jvm.fitTo(20L << 30, gateway)).isEmpty();
    assertThat(jvm.forNode(gateway, Machine.OWN))
        .contains("-Xms7168m", "-Xmx7168m", "-XX:InitiatingHeapOccupancyPercent=56")
        .anyMatch(option -> option.startsWith("-Dskerry.pagesAhead="))
        .doesNotContain("-XX:+AlwaysPreTouch");
    assertThat(jvm.forNode(gateway, Machine.CROWDED)).contains("-Xmx3072m");

    assertThat(gateway.lentToNumbersBytes(7L << 30) >> 20).isEqualTo(4096 + 1536);
    assertThat(gateway.lentToNumbersBytes(3L << 30) >> 20).isEqualTo(1536);
    assertThat(gateway.queryBytes(7L << 30)).isEqualTo(512 << 20);
    assertThat(gateway.bodyBudgetBytes(7L << 30)).isEqualTo(256 << 20);
  }

  @Test
  void aGatewaysHeapOutgrowsNeitherItsContainerNorASizeThatIsSet() {
    var jvm = new JvmOptions();
    var gateway = new GatewayOptions();
    assertThat(jvm.fitTo(3840L << 20, gateway)).isEmpty();
    assertThat(jvm.forNode(gateway, Machine.OWN)).contains("-Xmx3072m", "-XX:+AlwaysPreTouch");
    assertThat(jvm.fitTo(4864L << 20, gateway)).isEmpty();
    assertThat(jvm.forNode(gateway, Machine.OWN)).contains("-Xmx3328m");

    jvm.heap = new ByteSize(4L << 30);
    assertThat(jvm.fitTo(64L << 30, gateway)).isEmpty();
    assertThat(jvm.forNode(gateway, Machine.OWN)).contains("-Xms4096m", "-Xmx4096m");
  }

  @Test
  void aGatewaysDefaultBudgetsFitAnyHeapThatItGets() {
    for (long mib = 512; mib <= 8192; mib += 64) {
      var jvm = new JvmOptions();
      var gateway = new GatewayOptions();
      long heap = mib << 20;
      jvm.heap = new ByteSize(heap);
      assertThat(jvm.fitTo(64L << 30, gateway)).isEmpty();
      double budgets =
          2.5 * gateway.bufferBytes()
              + 1.25 * gateway.queryBytes(heap)
              + 1.5 * gateway.bodyBudgetBytes(heap);
      assertThat(heap - (long) budgets)
          .as("left of %d MiB", mib)
          .isGreaterThanOrEqualTo(Math.min(heap * 3 / 8, 768 << 20));
    }
  }

  @Test
  void sizesThatAreSetStayAndTheRestMakesRoom() {
    var jvm = new JvmOptions();
    jvm.heap = new ByteSize(2L << 30);
    var gateway = new GatewayOptions();
    gateway.queryMemory = new ByteSize(512 << 20);
    assertThat(jvm.fitTo(64L << 30, gateway)).isEmpty();
    assertThat(gateway.queryBytes(2L << 30)).isEqualTo(512 << 20);
    assertThat(gateway.bufferBytes()).isLessThan(200 << 20);

    gateway = new GatewayOptions();
    gateway.buffer = new ByteSize(512 << 20);
    assertThat(jvm.fitTo(64L << 30, gateway)).isPresent();
    assertThat(gateway.bufferBytes()).as("set to its default").isEqualTo(512 << 20);

    gateway = new GatewayOptions();
    gateway.buffer = new ByteSize(1 << 30);
    assertThat(jvm.fitTo(64L << 30, gateway).orElseThrow()).contains("cannot hold all budgets");
    assertThat(gateway.bufferBytes()).isEqualTo(1 << 30);
  }

  private static List<String> flags(RoleOptions role, Machine machine)
      throws IOException, InterruptedException {
    JvmOptions jvm = new JvmOptions();
    jvm.heap = new ByteSize(128 << 20);
    List<String> command = new ArrayList<>(jvm.forNode(role, machine));
    command.addFirst(Path.of(System.getProperty("java.home"), "bin", "java").toString());
    command.addAll(List.of("-XX:+PrintCommandLineFlags", "-version"));
    Process java = new ProcessBuilder(command).redirectErrorStream(true).start();
    String output = new String(java.getInputStream().readAllBytes(), UTF_8);
    assertThat(java.waitFor()).as(output).isZero();
    return List.of(output.split("\\s+"));
  }
}
