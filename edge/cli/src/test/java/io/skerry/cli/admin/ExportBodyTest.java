package io.skerry.cli.admin;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.io.ByteArrayInputStream;
import java.io.IOException;
import java.net.InetAddress;
import java.net.ServerSocket;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CountDownLatch;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

@Timeout(value = 60, threadMode = Timeout.ThreadMode.SEPARATE_THREAD)
class ExportBodyTest {
  private static final Duration BRIEF = Duration.ofMillis(1);

  private final List<String> warnings = new ArrayList<>();

  @ParameterizedTest
  @ValueSource(
      ints = {
        0, 1, 262_130, 262_140, 262_141, 262_143, 262_144, 524_286, 270_325, 270_334, 270_336,
        270_337, 532_480
      })
  void aReasonIsThrownWhereverItBegins(int length) throws IOException {
    String rows = "0123456789".repeat(length / 10 + 1).substring(0, length);
    assertThat(read(rows)).isEqualTo(rows);
    assertThatThrownBy(() -> read(rows + "MARKm7 fell")).hasMessage("m7 fell");
    assertThat(read(rows + "WARNin doubt")).isEqualTo(rows);
    assertThat(warnings).containsExactly("in doubt");
  }

  private String read(String sent) throws IOException {
    var patience = new Patience(Optional.empty(), BRIEF, () -> true);
    try (var body =
        new ExportBody(
            new ByteArrayInputStream(sent.getBytes(UTF_8)),
            "MARK",
            "WARN",
            warnings::add,
            patience)) {
      return new String(body.readAllBytes(), UTF_8);
    }
  }

  @Test
  void aSilentExportIsAwaitedOnlyWhileItsGatewayAnswers() throws IOException {
    var probes = new CountDownLatch(50);
    var alive =
        new Patience(
            Optional.empty(),
            BRIEF,
            () -> {
              probes.countDown();
              return true;
            });
    assertThat(alive.await(() -> after(probes))).isEqualTo("rows");

    var dead = new Patience(Optional.empty(), BRIEF, () -> false);
    assertThatThrownBy(() -> dead.await(() -> after(new CountDownLatch(1))))
        .hasMessageContaining("has answered nothing");
  }

  private static String after(CountDownLatch latch) throws InterruptedException {
    latch.await();
    return "rows";
  }

  @Test
  void aTimeoutEndsTheWaitForAFrozenGateway() throws IOException {
    try (var frozen = new ServerSocket(0, 1, InetAddress.getLoopbackAddress())) {
      String url = "http://localhost:" + frozen.getLocalPort();
      assertThatThrownBy(
              () -> new ClusterClient(null, null).export(url, "", Optional.of(BRIEF), _ -> {}))
          .hasMessageContaining("--timeout");
    }
  }
}
