package io.skerry.cli.node;

import io.skerry.cli.options.ByteSize;
import io.skerry.cli.options.S3Options;
import io.skerry.cli.options.SecurityOptions;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

/** The options that nodes of every role take, and that {@code up} passes on to all. */
public final class CommonOptions {
  @Mixin public S3Options s3 = new S3Options();

  @Option(
      names = "--store-upload-limit",
      paramLabel = "SIZE",
      description = "The most that a node uploads to the store each second (default: no limit).")
  @Nullable ByteSize uploadLimit;

  @Mixin public SecurityOptions security = new SecurityOptions();
  @Mixin public JvmOptions jvm = new JvmOptions();

  long uploadBytesPerSecond() {
    return uploadLimit == null ? 0 : uploadLimit.bytes();
  }
}
