package io.skerry.controller.process;

import io.skerry.base.cluster.NodeContext;
import io.skerry.control.admin.Problem;
import io.skerry.control.wire.ControlMessage.Heartbeat;
import java.time.Duration;
import java.time.Instant;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.TreeMap;

/**
 * When the running nodes' certificates expire, and which ones they refuse. Open connections outlive
 * a certificate, so nothing else shows an expiry until some node has to dial.
 */
public final class Certificates {
  private static final Duration NOTICE = Duration.ofHours(6);
  private static final int MAX_NAMES = 8;

  private final NodeContext context;
  private final Liveness liveness;
  private final Map<String, Long> expiryMillis = new TreeMap<>();

  /** By the node that has refused a peer's. */
  private final Map<String, String> refusals = new TreeMap<>();

  public Certificates(NodeContext context, Liveness liveness) {
    this.context = context;
    this.liveness = liveness;
  }

  public void onHeartbeat(Heartbeat heartbeat) {
    expiryMillis.put(heartbeat.node().id(), heartbeat.certificateExpiryMillis());
    refusals.put(heartbeat.node().id(), heartbeat.refusedCertificate());
  }

  public Optional<Problem> problem() {
    return expiry().or(this::refusal);
  }

  private Optional<Problem> refusal() {
    refusals.put(context.self().id(), context.network().refusedCertificate());
    return refusals.entrySet().stream()
        .filter(node -> !node.getValue().isEmpty() && isRunning(node.getKey()))
        .findFirst()
        .map(
            node ->
                new Problem(
                    true,
                    "Some nodes cannot connect to another, since they refuse its TLS certificate.",
                    "%s refuses that of %s.".formatted(node.getKey(), node.getValue()),
                    "Give that node its old certificate again. Before the certificates of a new"
                        + " authority, every node needs a --tls-ca that holds it."));
  }

  private boolean isRunning(String node) {
    return node.equals(context.self().id()) || liveness.alive(node);
  }

  private Optional<Problem> expiry() {
    expiryMillis.put(context.self().id(), context.certificateExpiryMillis().getAsLong());
    long now = context.loop().wallMillis();
    List<Map.Entry<String, Long>> due =
        expiryMillis.entrySet().stream()
            .filter(node -> node.getValue() != 0 && node.getValue() < now + NOTICE.toMillis())
            .filter(node -> isRunning(node.getKey()))
            .sorted(Map.Entry.comparingByValue())
            .toList();
    if (due.isEmpty()) {
      return Optional.empty();
    }
    String names =
        String.join(", ", due.stream().limit(MAX_NAMES).map(Map.Entry::getKey).toList())
            + (due.size() > MAX_NAMES ? " and " + (due.size() - MAX_NAMES) + " more" : "");
    Map.Entry<String, Long> first = due.getFirst();
    boolean expired = first.getValue() < now;
    return Optional.of(
        new Problem(
            expired,
            "TLS certificates have expired or soon will on %s, and nobody can connect to a node with an expired one."
                .formatted(names),
            "The certificate that %s uses %s at %s."
                .formatted(
                    first.getKey(),
                    expired ? "expired" : "expires",
                    Instant.ofEpochMilli(first.getValue())),
            "Renew the certificates, and send those nodes SIGHUP."));
  }
}
