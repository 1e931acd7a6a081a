package io.skerry.cli.node;

import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;

/** {@code skerry storage}. */
@Command(name = "storage", description = "Run a storage node, which leads and follows regions.")
public final class StorageCommand extends NodeCommand {
  @Mixin StorageOptions options = new StorageOptions();

  @Override
  RoleOptions roleOptions() {
    return options;
  }
}
