package io.skerry.cli.admin;

import io.skerry.runtime.StartupException;
import java.io.Console;
import java.io.IOException;
import java.util.List;
import picocli.CommandLine.Option;
import tools.jackson.databind.JsonNode;

/** The question that comes before points are removed. */
final class Confirmation {
  private static final int NAMES_SHOWN = 10;

  @Option(names = "--yes", description = "Remove points without asking.")
  boolean yes;

  /** Says what is about to happen, and throws unless the operator agrees. */
  @SuppressWarnings("SystemConsoleNull") // From JDK 25 it is null again without a terminal.
  void ask(String effect) {
    System.err.println(effect);
    if (yes) {
      return;
    }
    Console console = System.console();
    if (console == null) {
      throw new StartupException("nothing was changed; to go ahead, add --yes");
    }
    String answer = console.readLine("Type yes to go ahead: ");
    if (answer == null || !answer.strip().equals("yes")) {
      throw new StartupException("nothing was changed");
    }
  }

  /** Names the metrics that have points among those that the query API's parameters select. */
  static String metrics(ClusterClient client, String gateway, String parameters) {
    try {
      String url = gateway + "/api/v1/label/__name__/values?" + parameters;
      List<String> names =
          client.get(url).path("data").valueStream().map(JsonNode::asString).toList();
      return names.isEmpty()
          ? "there are none now"
          : "they are of "
              + String.join(", ", names.subList(0, Math.min(NAMES_SHOWN, names.size())))
              + (names.size() > NAMES_SHOWN
                  ? " and " + (names.size() - NAMES_SHOWN) + " more"
                  : "");
    } catch (IOException failure) {
      return "their metrics could not be listed: " + failure.getMessage();
    }
  }
}
