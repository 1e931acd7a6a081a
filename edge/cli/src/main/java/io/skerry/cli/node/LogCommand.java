package io.skerry.cli.node;

import io.skerry.base.env.ObjectStore;
import java.io.IOException;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

/** {@code skerry log}. */
@Command(name = "log", description = "Run a log node, which replicates topics.")
public final class LogCommand extends NodeCommand {
  @Mixin LogOptions options = new LogOptions();

  @Option(
      names = "--original-is-stopped",
      description = "Start from a copied --dir although the node's last address is silent.")
  boolean originalIsStopped;

  @Override
  void checkOptionsAgainst(ObjectStore objects) throws IOException {
    if (!originalIsStopped && NodeFolder.isCopy(directory)) {
      Registration.refuseIfOriginalIsSilent(id, objects);
    }
  }

  @Override
  RoleOptions roleOptions() {
    return options;
  }
}
