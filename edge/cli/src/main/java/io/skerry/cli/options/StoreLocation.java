package io.skerry.cli.options;

import picocli.CommandLine.Option;

/** The {@code --store} of the commands that must be told where it is. */
public final class StoreLocation {
  @Option(
      names = "--store",
      required = true,
      paramLabel = "STORE",
      description = "The cluster's object store: a shared directory, or s3://bucket/prefix.")
  public String location;
}
