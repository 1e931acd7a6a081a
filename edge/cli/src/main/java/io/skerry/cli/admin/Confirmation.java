package io.skerry.cli.admin;

import io.skerry.runtime.StartupException;
import java.io.Console;
import picocli.CommandLine.Option;

/** The question that comes before points are removed. */
final class Confirmation {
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
}
