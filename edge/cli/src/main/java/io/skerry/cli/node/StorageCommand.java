package io.skerry.cli.node;

import io.skerry.base.env.ObjectStore;
import io.skerry.cli.options.RetentionFlag;
import io.skerry.cli.options.TimeSpan;
import java.io.IOException;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

/** {@code skerry storage}. */
@Command(name = "storage", description = "Run a storage node, which leads and follows regions.")
public final class StorageCommand extends NodeCommand {
  @Mixin StorageOptions options = new StorageOptions();

  @Option(
      names = "--retention",
      paramLabel = "TIME",
      description = "Only compared with the cluster's, which 'skerry retention' sets.")
  @Nullable TimeSpan retention;

  @Override
  void checkOptionsAgainst(ObjectStore objects) throws IOException {
    if (retention != null) {
      new RetentionFlag(retention).check(objects);
    }
  }

  @Override
  RoleOptions roleOptions() {
    return options;
  }
}
