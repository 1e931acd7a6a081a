package io.skerry.cli.node;

import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;

/** {@code skerry log}. */
@Command(name = "log", description = "Run a log node, which replicates topics.")
public final class LogCommand extends NodeCommand {
  @Mixin LogOptions options = new LogOptions();

  @Override
  RoleOptions roleOptions() {
    return options;
  }
}
