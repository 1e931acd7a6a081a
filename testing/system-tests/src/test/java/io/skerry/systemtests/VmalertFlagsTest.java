package io.skerry.systemtests;

import com.sun.net.httpserver.HttpServer;
import io.skerry.systemtests.harness.Await;
import io.skerry.systemtests.harness.Programs;
import io.skerry.testkit.Installed;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.regex.Pattern;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** With the flags of {@code docs/alerting.md}, vmalert runs rules that only PromQL has. */
class VmalertFlagsTest {
  private static final String RULES =
      """
      groups:
      - name: meters
        interval: 1s
        rules:
        - alert: Fell
          expr: resets({"meter.kwh"}[1d] anchored) > 0
      """;

  @Test
  void anAnchoredRuleWithAQuotedNameIsAsked(@TempDir Path dir) throws Exception {
    Installed.require("vmalert");
    var asked = new AtomicBoolean();
    var source = HttpServer.create(new InetSocketAddress(InetAddress.getLoopbackAddress(), 0), 0);
    source.createContext(
        "/",
        exchange -> {
          asked.set(true);
          exchange.close();
        });
    source.start();
    String url = "http://127.0.0.1:" + source.getAddress().getPort();
    List<String> command =
        new ArrayList<>(
            List.of(
                "vmalert",
                "-httpListenAddr=127.0.0.1:" + Programs.freePort(),
                "-rule=" + Files.writeString(dir.resolve("rules.yml"), RULES),
                "-datasource.url=" + url,
                "-notifier.url=" + url));
    Path bin = Path.of(Programs.skerry()).toAbsolutePath().getParent();
    Pattern.compile("-rule\\.\\S+")
        .matcher(Files.readString(bin.resolveSibling("docs/alerting.md")))
        .results()
        .forEach(flag -> command.add(flag.group()));
    try (var _ = Programs.start(dir.resolve("vmalert.log"), command)) {
      Await.until("the rule is evaluated", asked::get);
    } finally {
      source.stop(0);
    }
  }
}
