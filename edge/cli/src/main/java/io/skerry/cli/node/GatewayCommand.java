package io.skerry.cli.node;

import io.skerry.cli.options.S3Options;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;

/** {@code skerry gateway}. */
@Command(name = "gateway", description = "Run a gateway, which serves clients.")
public final class GatewayCommand extends NodeCommand {
  @Mixin GatewayOptions options = new GatewayOptions();

  @Override
  RoleOptions roleOptions() {
    options.storeLocation = S3Options.absolute(store.location);
    return options;
  }
}
