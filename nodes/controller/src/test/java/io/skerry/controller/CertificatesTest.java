package io.skerry.controller;

import static org.assertj.core.api.Assertions.assertThat;

import io.skerry.base.cluster.NodeContext;
import io.skerry.base.cluster.Role;
import io.skerry.control.GatewayLink;
import io.skerry.control.admin.AdminReply;
import io.skerry.control.admin.AdminRequest;
import io.skerry.control.admin.Problem;
import io.skerry.controller.process.ControllerSettings;
import io.skerry.testkit.SimHost;
import java.time.Duration;
import java.util.List;
import org.junit.jupiter.api.Test;

class CertificatesTest {
  private final ModelCluster cluster = ModelCluster.running(1, 8, 2, ControllerSettings.defaults());
  private final SimHost gateway = cluster.world.addHost(Role.GATEWAY, "g2");
  private long expiryMillis;

  @Test
  void anExpiryIsAProblemFromBeforeItUntilTheRenewal() {
    startWithCertificateFor(Duration.ofSeconds(20));
    assertThat(problems())
        .singleElement()
        .matches(problem -> !problem.blocking() && problem.why().contains("g2 uses expires"));

    cluster.run(20_000);
    assertThat(problems())
        .singleElement()
        .matches(problem -> problem.blocking() && problem.why().contains("g2 uses expired"));

    expiryMillis += Duration.ofDays(1).toMillis();
    cluster.run(5_000);
    assertThat(problems()).isEmpty();
  }

  private void startWithCertificateFor(Duration life) {
    gateway.start(
        node -> {
          expiryMillis = node.loop().wallMillis() + life.toMillis();
          return new GatewayLink(
              new NodeContext(
                  node.self(),
                  node.incarnation(),
                  node.cluster(),
                  node.loop(),
                  node.network(),
                  node.peers(),
                  node.disk(),
                  node.store(),
                  node.formats(),
                  node.metrics(),
                  () -> expiryMillis),
              _ -> {});
        });
    cluster.run(5_000);
  }

  private List<Problem> problems() {
    return ((AdminReply.Problems) cluster.call(new AdminRequest.ListProblems())).problems();
  }
}
