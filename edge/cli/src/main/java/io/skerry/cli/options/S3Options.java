package io.skerry.cli.options;

import io.skerry.base.env.ObjectStore;
import io.skerry.runtime.StartupException;
import io.skerry.runtime.store.DirectoryStore;
import io.skerry.runtime.store.LocalDisk;
import io.skerry.runtime.store.S3Store;
import java.io.IOException;
import java.net.URI;
import java.net.URISyntaxException;
import java.nio.file.Files;
import java.nio.file.Path;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Option;

/** How to reach a {@code --store} that is on S3. */
public final class S3Options {
  private static final String SCHEME = "s3://";

  @Option(
      names = "--s3-endpoint",
      paramLabel = "URL",
      description = "An S3 service other than Amazon's (default: AWS_ENDPOINT_URL).")
  @Nullable String endpoint;

  @Option(
      names = "--s3-region",
      paramLabel = "NAME",
      description = "The bucket's region (default: AWS_REGION, the AWS profile's, or us-east-1).")
  @Nullable String region;

  @Option(
      names = "--s3-addressing",
      paramLabel = "STYLE",
      description =
          "path or virtual-hosted (default: path with an endpoint, virtual-hosted on Amazon).")
  @Nullable String addressing;

  /** The form of a store's location that means the same from any working directory. */
  public static String absolute(String store) {
    if (store.startsWith(SCHEME) && store.length() > SCHEME.length()) {
      return store;
    }
    if (store.contains("://")) {
      throw new StartupException("--store is a directory or s3://bucket/prefix, not " + store);
    }
    return Path.of(store).toAbsolutePath().normalize().toString();
  }

  public static boolean isBucket(String store) {
    return absolute(store).startsWith(SCHEME);
  }

  /** False for a directory that is missing, as one on an unmounted volume is. */
  public static boolean mayExist(String store) {
    return isBucket(store) || Files.exists(Path.of(store));
  }

  /** Opens a store, first making its directory if it is one. */
  public ObjectStore create(String store) throws IOException {
    if (!isBucket(store)) {
      LocalDisk.createDurably(Path.of(store));
    }
    return open(store);
  }

  /** Opens a store that exists. */
  public ObjectStore open(String store) throws IOException {
    if (!isBucket(store)) {
      return new DirectoryStore(Path.of(store));
    }
    String url = firstSet(endpoint, "AWS_ENDPOINT_URL_S3", "AWS_ENDPOINT_URL");
    if (url != null && !url.matches("https?://[\\w.:/\\[\\]-]+")) {
      throw new StartupException("the S3 endpoint " + url + " is not an http:// or https:// URL");
    } else if (url != null && !hasHostAndPort(url)) {
      throw new StartupException(
          "the S3 endpoint "
              + url
              + " has no valid host and port. A host's name cannot have an underscore");
    }
    return S3Store.open(
        store,
        new S3Store.Service(url == null ? null : URI.create(url), region, pathStyle(url != null)));
  }

  private boolean pathStyle(boolean hasEndpoint) {
    return switch (addressing) {
      case null -> hasEndpoint;
      case "path" -> true;
      case "virtual-hosted" -> false;
      default ->
          throw new StartupException(
              "--s3-addressing is path or virtual-hosted, not " + addressing);
    };
  }

  private static @Nullable String firstSet(@Nullable String flag, String variable, String other) {
    return flag != null ? flag : System.getenv().getOrDefault(variable, System.getenv(other));
  }

  private static boolean hasHostAndPort(String url) {
    try {
      URI parsed = new URI(url);
      return parsed.getHost() != null && parsed.getPort() <= HostPort.MAX_PORT;
    } catch (URISyntaxException _) {
      return false;
    }
  }
}
