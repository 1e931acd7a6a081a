package io.skerry.systemtests;

import static java.nio.file.StandardCopyOption.REPLACE_EXISTING;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.skerry.systemtests.harness.Await;
import io.skerry.systemtests.harness.Minio;
import io.skerry.systemtests.harness.Programs;
import io.skerry.testkit.Installed;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.Stream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** Follows the deploying guide: nodes started one by one, on S3, with a secret, tokens and TLS. */
class DeploymentTest {
  private static final String WRITE = "write-token-for-a-test";
  private static final String READ = "read-token-for-a-test";
  private static final String BACKUP = "a-token-that-only-backs-up";
  private static final String ADMIN = "admin-token-for-a-test";

  @TempDir Path dir;

  private final List<Programs.Running> running = new ArrayList<>();
  private String skerry = "";

  @AfterEach
  void stop() {
    running.forEach(Programs.Running::close);
  }

  @Test
  void aSecuredClusterOnS3KeepsPointsWhenItsStorageNodeIsReplaced() throws Exception {
    Installed.require("minio", "openssl", "curl");
    Minio minio = Minio.start(dir);
    running.add(minio.server());
    skerry = minio.skerry();
    writeSettings(minio.url());
    Programs.run(skerry("init", "--log-nodes=l1@a,l2@b,l3@c", "--regions=4"));
    start("log", "l1", "--zone=a");
    start("log", "l2", "--zone=b");
    start("log", "l3", "--zone=c");
    start("controller", "c1");
    String gateway = start("gateway", "g1");
    start("storage", "s1");
    Await.until("the gateway is ready", () -> curl(gateway + "/ready").endsWith("200"));

    String line = "--data-binary=meter,site=a volts=230.5 1800000000000000000";
    String export = gateway + "/api/v1/export?match%5B%5D=meter_volts";
    assertThat(curl(gateway + "/write", line)).endsWith("401");
    assertThat(curl(gateway + "/write", line, "--oauth2-bearer=" + READ)).endsWith("403");
    assertThat(curl(gateway + "/write", line, "--user=telegraf:" + WRITE)).endsWith("204");
    assertThat(curl(export, "--oauth2-bearer=" + WRITE)).endsWith("403");
    assertThat(curl(gateway + "/metrics")).endsWith("401");
    assertThat(curl(gateway + "/admin/flush", "--data=", "--oauth2-bearer=" + READ))
        .endsWith("403");
    assertThat(curl(gateway + "/admin/flush", "--data=", "--oauth2-bearer=" + ADMIN))
        .matches("(?s).*20[04]");

    assertThat(curl(gateway + "/admin/store/object?key=cluster/spec", "--oauth2-bearer=" + READ))
        .endsWith("403");
    assertThat(curl(gateway + "/admin/store/keys?prefix=regions/../", "--oauth2-bearer=" + ADMIN))
        .endsWith("400");
    for (String path :
        List.of(
            "/write",
            "/api/v2/delete?bucket=b",
            "/api/v1/admin/tsdb/delete_series",
            "/api/v1/admin/tsdb/clean_tombstones",
            "/admin/retention")) {
      assertThat(curl(gateway + path, "--data=", "--oauth2-bearer=" + BACKUP))
          .as(path)
          .endsWith("403");
    }
    assertThat(
            curl(
                gateway + "/admin/store/release?key=cluster/spec",
                "--data=",
                "--oauth2-bearer=" + BACKUP))
        .endsWith("400");
    String backup = "--to=" + dir.resolve("backups");
    assertThat(Programs.run(skerry("backup", "--url=" + gateway, "--token=" + BACKUP, backup)))
        .contains("copied 1 files");

    running.removeLast().close();
    start("storage", "s2");
    Await.until(
        "s2 serves the point", () -> curl(export, "--oauth2-bearer=" + READ).contains("[230.5]"));
    assertThat(Programs.run(skerry("status", "--url=" + gateway, "--token=" + ADMIN)))
        .containsPattern("l2 +log +up +b");
    assertThatThrownBy(() -> Programs.run(Programs.skerry(), "status", "--url=" + gateway))
        .hasMessageContaining("check --tls-ca");
    String plain = "--url=" + gateway.replace("https:", "http:");
    assertThatThrownBy(() -> Programs.run(Programs.skerry(), "status", plain))
        .hasMessageContaining("use https://");
  }

  @Test
  void aNodeWhoseCertificateNamesAnotherHostDoesNotStart() throws Exception {
    Installed.require("openssl");
    skerry = Programs.skerry();
    writeSettings("http://127.0.0.1:1");
    String[] command =
        skerry(
            "log",
            "--id=l1",
            "--dir=" + dir.resolve("l1"),
            "--store=" + dir.resolve("store"),
            "--advertise=127.0.0.2");
    running.add(Programs.start(dir.resolve("l1.log"), List.of(command)));
    int code = running.getLast().process().waitFor();
    assertThat(dir.resolve("l1.log")).content().contains("would refuse this node's certificate");
    assertThat(code).isEqualTo(2);
  }

  @Test
  void aCertificateThatOtherNodesDoNotTrustIsAProblemUntilTheyReload() throws Exception {
    Installed.require("openssl");
    Installed.require("curl");
    skerry = Programs.skerry();
    writeSettings("http://127.0.0.1:1");
    String store = "--store=" + dir.resolve("store");
    Programs.run(skerry("init", store, "--log-nodes=l1,l2,l3", "--regions=1"));
    Path trusted = Files.copy(dir.resolve("cert.pem"), dir.resolve("trusted.pem"));
    String trust = "--tls-ca=" + trusted;
    for (String id : List.of("l1", "l2", "l3")) {
      start("log", id, store, trust);
    }
    start("controller", "c1", store, trust);
    String gateway = start("gateway", "g1", store, trust);
    makeCertificate("new-");
    Files.writeString(
        dir.resolve("both.pem"),
        Files.readString(dir.resolve("cert.pem")) + Files.readString(dir.resolve("new-cert.pem")));
    start(
        "storage",
        "s1",
        store,
        "--tls-cert=" + dir.resolve("new-cert.pem"),
        "--tls-key=" + dir.resolve("new-key.pem"),
        "--tls-ca=" + dir.resolve("both.pem"));
    Await.until(
        "the problem is listed",
        () -> {
          curl(gateway + "/write", "--data-binary=m v=1", "--oauth2-bearer=" + WRITE);
          return curl(gateway + "/admin/problems", "--oauth2-bearer=" + ADMIN)
              .contains("refuse its TLS certificate");
        });

    Files.copy(dir.resolve("both.pem"), trusted, REPLACE_EXISTING);
    for (Programs.Running node : running) {
      Programs.run("sh", "-c", "kill -HUP " + node.process().pid());
    }
    Await.until("a write is stored", () -> write(gateway, WRITE).endsWith("204"));
    assertThat(running).allMatch(node -> node.process().isAlive());
    assertReloadsAllOrNothing(gateway);
  }

  @Test
  void reloadsDoNotEndANodeThatIsStarting() throws Exception {
    skerry = Programs.skerry();
    String store = "--store=" + dir.resolve("store");
    Programs.run(skerry, "init", store, "--log-nodes=l1,l2,l3", "--regions=1");
    Path log = dir.resolve("l1.log");
    running.add(
        Programs.start(
            log,
            List.of(
                skerry,
                "log",
                "--id=l1",
                "--small",
                store,
                "--dir=" + dir.resolve("l1"),
                "--listen=" + Programs.freePort(),
                "--peer-listen=" + Programs.freePort())));
    Process node = running.getLast().process();
    Await.until(
        "the launcher has started a JVM",
        () ->
            Stream.concat(Stream.of(node.toHandle()), node.descendants())
                .anyMatch(each -> each.info().command().orElse("").endsWith("/java")));
    Await.until(
        "it listens or has ended",
        () -> {
          Programs.run("sh", "-c", "kill -HUP " + node.pid() + " || true");
          return !node.isAlive() || Files.readString(log).contains("serves HTTP");
        });
    assertThat(node.isAlive()).isTrue();
  }

  @Test
  void aReloadDoesNotEndALocalClusterThatIsStarting() throws Exception {
    Path tokens = Files.writeString(dir.resolve("tokens"), "admin " + ADMIN + "\n");
    Path log = dir.resolve("up.log");
    String options =
        "up --small --port=0 --storage=1 --controllers=1 --dir=%s --tokens-file=%s --token=%s"
            .formatted(dir.resolve("up"), tokens, ADMIN);
    running.add(
        Programs.start(
            log,
            Stream.concat(Stream.of(Programs.skerry()), Stream.of(options.split(" "))).toList()));
    Process up = running.getLast().process();
    Await.until("it starts its nodes", () -> Files.exists(dir.resolve("up/logs/l1.log")));
    Programs.run("sh", "-c", "kill -HUP " + up.pid());
    Await.until(
        "it is ready or has ended",
        () -> !up.isAlive() || Files.readString(log).contains("ready http"));
    assertThat(up.isAlive()).isTrue();
  }

  private void assertReloadsAllOrNothing(String gateway) throws Exception {
    String second = "the-token-of-a-second-team";
    String asAdmin = "--oauth2-bearer=" + ADMIN;
    String reload = gateway + "/-/reload";
    assertThat(curl(reload, "--data=", "--oauth2-bearer=" + WRITE)).endsWith("403");
    Files.writeString(dir.resolve("tokens"), "write " + second + "\nadmin short\n");
    assertThat(curl(reload, "--data=", asAdmin)).contains("tokens, line 2").endsWith("500");

    Files.writeString(dir.resolve("tokens"), "write " + second + " name=it\nadmin " + ADMIN + "\n");
    Files.copy(dir.resolve("new-key.pem"), dir.resolve("key.pem"), REPLACE_EXISTING);
    assertThat(curl(reload, "--data=", asAdmin)).contains("stay in force").endsWith("500");
    assertThat(curl(gateway + "/metrics", asAdmin)).contains("\nskerry_reload_failed 1");
    assertThat(write(gateway, WRITE)).endsWith("204");
    assertThat(write(gateway, second)).endsWith("401");

    // From here curl trusts only the new certificate, unless it is told otherwise.
    Files.copy(dir.resolve("new-cert.pem"), dir.resolve("cert.pem"), REPLACE_EXISTING);
    assertThat(curl(reload, "--data=", asAdmin, "--cacert=" + dir.resolve("both.pem")))
        .endsWith("200");
    Await.until(
        "the new token's counters are shown before it writes",
        () ->
            curl(gateway + "/metrics", asAdmin)
                .contains("skerry_gateway_left_out_total{token=\"it\"} 0"));
    assertThat(write(gateway, WRITE)).endsWith("401");
    assertThat(write(gateway, second)).endsWith("204");
    assertThat(curl(gateway + "/admin/limits", "--data=name=it&points_per_second=5k", asAdmin))
        .endsWith("200");
  }

  private String write(String gateway, String token) throws IOException, InterruptedException {
    return curl(gateway + "/write", "--data-binary=m v=1", "--oauth2-bearer=" + token);
  }

  private void makeCertificate(String prefix) throws Exception {
    Programs.run(
        "sh",
        "-c",
        "cd \"$0\" && openssl req -x509 -newkey rsa:2048 -nodes -subj /CN=$1skerry"
            + " -addext subjectAltName=IP:127.0.0.1 -keyout $1key.pem -out $1cert.pem",
        dir.toString(),
        prefix);
  }

  private void writeSettings(String s3Endpoint) throws Exception {
    makeCertificate("");
    Files.writeString(dir.resolve("secret"), "a secret for this test only\n");
    Files.writeString(
        dir.resolve("tokens"),
        "write %s\nread %s\nbackup %s\nadmin %s\n".formatted(WRITE, READ, BACKUP, ADMIN));
    Files.writeString(
        dir.resolve("skerry.conf"),
        """
        store = s3://bucket/skerry
        s3-endpoint = %2$s
        small = true
        secret-file = %1$s/secret
        tokens-file = %1$s/tokens
        tls-cert = %1$s/cert.pem
        tls-key = %1$s/key.pem
        tls-ca = %1$s/cert.pem
        """
            .formatted(dir, s3Endpoint));
  }

  /**
   * Starts a node and returns its URL once it listens, so that no later node is given its ports.
   */
  private String start(String role, String id, String... more) throws Exception {
    int port = Programs.freePort();
    List<String> command =
        new ArrayList<>(List.of(skerry(role, "--id=" + id, "--dir=" + dir.resolve(id))));
    command.addAll(List.of("--listen=" + port, "--peer-listen=" + Programs.freePort()));
    command.addAll(List.of(more));
    Path log = dir.resolve(id + ".log");
    running.add(Programs.start(log, command));
    Await.until(id + " listens", () -> Files.readString(log).contains("serves HTTP"));
    return "https://127.0.0.1:" + port;
  }

  private String[] skerry(String... arguments) {
    return Stream.concat(
            Stream.of("env", "SKERRY_CONFIG=" + dir.resolve("skerry.conf"), skerry),
            Stream.of(arguments))
        .toArray(String[]::new);
  }

  /** The body, then the status. Options are written {@code --name=value}. */
  private String curl(String url, String... options) throws IOException, InterruptedException {
    List<String> command =
        new ArrayList<>(List.of("curl", "-sS", "--noproxy", "*", "-w", "%{http_code}", url));
    command.addAll(List.of("--cacert", dir.resolve("cert.pem").toString()));
    for (String option : options) {
      command.addAll(List.of(option.split("=", 2)));
    }
    return Programs.run(command.toArray(String[]::new));
  }
}
