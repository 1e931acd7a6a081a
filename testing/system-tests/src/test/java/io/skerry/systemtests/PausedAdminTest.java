package io.skerry.systemtests;

import static java.nio.charset.StandardCharsets.US_ASCII;
import static org.assertj.core.api.Assertions.assertThat;

import io.skerry.bench.check.ExportReader;
import io.skerry.systemtests.harness.LocalCluster;
import io.skerry.systemtests.harness.NodeProcess;
import java.io.IOException;
import java.net.Socket;
import java.nio.file.Path;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** What only real sockets show: a paused gateway reads a request before it sees its client gone. */
class PausedAdminTest {
  private static final String DELETE = "/api/v1/admin/tsdb/delete_series?match%5B%5D=m_v";

  @TempDir private Path dir;

  @Test
  void aGatewayThatWakesChangesNothingForClientsThatHaveLeft() throws Exception {
    String options = "--small --storage 1 --gateways 2 --controllers 1 --regions 2";
    try (LocalCluster cluster = LocalCluster.start(dir, options)) {
      NodeProcess paused = cluster.nodes("gateway").getLast();
      paused.freeze();
      send(paused, DELETE).close();
      send(paused, "/admin/lookback?period=1h").close();
      assertThat(cluster.write("m v=1").statusCode()).isEqualTo(204);
      paused.thaw();

      // This change comes after the others, if they are made at all.
      try (Socket later = send(paused, "/api/v1/admin/tsdb/clean_tombstones")) {
        assertThat(later.getInputStream().readNBytes(12)).asString(US_ASCII).endsWith("204");
      }
      assertThat(cluster.client().get("/admin/deletes")).isEmpty();
      assertThat(cluster.client().get("/admin/lookback").path("lookback_ms").asLong())
          .isLessThan(3_600_000);
      try (ExportReader export = cluster.export("m_v")) {
        assertThat(export.next()).isTrue();
      }
    }
  }

  private static Socket send(NodeProcess gateway, String target) throws IOException {
    Socket socket = new Socket(gateway.url().getHost(), gateway.url().getPort());
    String request = "POST " + target + " HTTP/1.1\r\nHost: localhost\r\nContent-Length: 0\r\n\r\n";
    socket.getOutputStream().write(request.getBytes(US_ASCII));
    return socket;
  }
}
