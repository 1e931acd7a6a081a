package io.skerry.cli.node;

import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;

/** {@code skerry controller}. */
@Command(name = "controller", description = "Run a controller, which places regions or stands by.")
public final class ControllerCommand extends NodeCommand {
  @Mixin ControllerOptions options = new ControllerOptions();

  @Override
  RoleOptions roleOptions() {
    return options;
  }
}
