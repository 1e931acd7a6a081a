package io.skerry.cli.admin;

import io.skerry.runtime.StartupException;
import java.io.IOException;
import java.io.PrintStream;
import java.nio.file.Path;
import java.time.Duration;
import java.util.concurrent.Callable;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Option;
import tools.jackson.databind.JsonNode;

/** What the commands that talk to a gateway share. */
abstract class AdminCommand implements Callable<Integer> {
  private static final Duration PROGRESS_INTERVAL = Duration.ofSeconds(2);

  /** The same outcome, for a script and for a person. */
  record Result(JsonNode json, String text) {}

  interface Work<T> {
    T run() throws IOException;
  }

  @Option(
      names = "--url",
      paramLabel = "URL",
      description = "A gateway (default: ${DEFAULT-VALUE}).")
  String url = "http://127.0.0.1:9400";

  @Option(
      names = "--token",
      paramLabel = "TOKEN",
      description =
          "A token with the access needed. SKERRY_TOKEN keeps it out of the list of processes.")
  @Nullable String token;

  @Option(names = "--tls-ca", paramLabel = "FILE", description = "Who signed its certificate.")
  @Nullable Path authority;

  @Option(names = "--json", description = "Print JSON, for scripts.")
  boolean json;

  abstract Result run(ClusterClient client, String admin) throws IOException;

  /** The gateway's URL, with no slash at its end. */
  String gateway() {
    String scheme = authority == null ? "http://" : "https://";
    String gateway = (url.contains("://") ? url : scheme + url).replaceAll("/+$", "");
    if (!gateway.matches("https?://.+")) {
      throw new StartupException("--url must start with http:// or https://");
    }
    return gateway;
  }

  PrintStream resultStream() {
    return System.out;
  }

  @Override
  public Integer call() throws IOException {
    Result result = run(new ClusterClient(token, authority), gateway() + "/admin");
    resultStream().println(json ? result.json().toString() : result.text());
    return 0;
  }

  /** Posts, and meanwhile prints a line on standard error every few seconds. */
  static JsonNode postWithProgress(ClusterClient client, String url, Callable<String> progress)
      throws IOException {
    return withProgress(() -> client.post(url), progress);
  }

  static <T> T withProgress(Work<T> work, Callable<String> progress) throws IOException {
    Thread reporter = Thread.ofPlatform().daemon().start(() -> report(progress));
    try {
      return work.run();
    } finally {
      reporter.interrupt();
    }
  }

  private static void report(Callable<String> progress) {
    while (true) {
      try {
        Thread.sleep(PROGRESS_INTERVAL);
        System.err.println(progress.call());
      } catch (InterruptedException done) {
        return;
      } catch (Exception unknown) {
        System.err.println("waiting: " + unknown.getMessage());
      }
    }
  }
}
