package io.skerry.cli.node;

import io.skerry.base.cluster.Role;
import io.skerry.cli.options.S3Options;
import java.io.IOException;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;

/** {@code skerry gateway}. */
@Command(name = "gateway", description = "Run a gateway, which serves clients.")
public final class GatewayCommand extends NodeCommand {
  @Mixin GatewayOptions options = new GatewayOptions();

  @Override
  public Integer call() throws IOException, InterruptedException {
    if (printJvmOptions && GatewayWarmUp.suits(directory)) {
      new AotCache(AotCache.ownJar())
          .warmingOptions(Role.GATEWAY)
          .forEach(option -> System.out.println("jvm-option " + option));
    }
    return super.call();
  }

  @Override
  RoleOptions roleOptions() {
    options.storeLocation = S3Options.absolute(store.location);
    return options;
  }
}
