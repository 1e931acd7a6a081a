package io.skerry.cli;

import java.util.Set;
import picocli.CommandLine.Model.OptionSpec;
import picocli.CommandLine.ParameterException;
import picocli.CommandLine.ParseResult;

/**
 * Refuses a second value for a flag that takes one, which would drop the first in silence. The last
 * counts only where scripts add to a command line that they were given.
 */
final class RepeatedFlags {
  private static final Set<String> PROCESSES =
      Set.of("log", "storage", "controller", "gateway", "up", "demo", "bench");
  private static final Set<String> CONNECTION = Set.of("--url", "--token", "--tls-ca");

  private RepeatedFlags() {}

  static void check(ParseResult root) {
    ParseResult command = root.subcommand();
    if (command == null || PROCESSES.contains(command.commandSpec().name())) {
      return;
    }
    for (OptionSpec option : command.matchedOptionsSet()) {
      if (!option.isMultiValue()
          && !CONNECTION.contains(option.longestName())
          && Set.copyOf(option.originalStringValues()).size() > 1) {
        throw new ParameterException(
            command.commandSpec().commandLine(),
            "option '%s' should be specified only once".formatted(option.longestName()));
      }
    }
  }
}
