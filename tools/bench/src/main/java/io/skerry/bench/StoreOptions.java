package io.skerry.bench;

import io.skerry.bench.store.ClusterFile;
import io.skerry.bench.store.FileMeter;
import io.skerry.bench.store.ProcessMeter;
import io.skerry.bench.store.Store;
import io.skerry.bench.store.StoreClient;
import io.skerry.bench.store.StoreKind;
import java.io.IOException;
import java.net.URI;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Locale;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.ITypeConverter;
import picocli.CommandLine.Option;
import picocli.CommandLine.TypeConversionException;

/** Says which store a run measures. */
final class StoreOptions {
  private static final URI DEFAULT_URL = URI.create("http://127.0.0.1:9400");

  @Option(
      names = "--url",
      split = ",",
      description = "Gateways (default: the cluster's, or http://127.0.0.1:9400).")
  List<URI> urls = new ArrayList<>();

  @Option(
      names = "--cluster",
      paramLabel = "DIR",
      description = "The directory of `skerry up`: gives URLs and processes.")
  @Nullable Path cluster;

  @Option(names = "--pid", split = ",", description = "Other processes whose CPU time counts.")
  List<Long> pids = new ArrayList<>();

  @Option(
      names = "--token",
      defaultValue = "${env:SKERRY_TOKEN}",
      description = "A bearer token (default: SKERRY_TOKEN).")
  @Nullable String token;

  @Option(
      names = "--kind",
      converter = Kinds.class,
      description = "skerry (default), victoria-metrics or questdb.")
  StoreKind kind = StoreKind.SKERRY;

  Store open() throws IOException {
    ProcessMeter meter = new ProcessMeter();
    FileMeter files = new FileMeter();
    List<URI> found = List.of(DEFAULT_URL);
    List<ClusterFile.Node> nodes = List.of();
    if (cluster != null) {
      ClusterFile file = ClusterFile.read(cluster);
      file.processes().forEach(node -> meter.watch(node.pid(), node.role()));
      file.processes().stream()
          .filter(node -> node.role().equals("storage"))
          .forEach(node -> files.watch(node.url(), token));
      found = file.urls();
      nodes = file.processes();
    }
    pids.forEach(pid -> meter.watch(pid, "store"));
    for (URI url : urls) {
      if (url.getHost() == null || !List.of("http", "https").contains(url.getScheme())) {
        throw new IllegalArgumentException(url + " is not a URL such as " + DEFAULT_URL);
      }
    }
    return new Store(
        kind, new StoreClient(urls.isEmpty() ? found : urls, token), meter, files, nodes);
  }

  static final class Kinds implements ITypeConverter<StoreKind> {
    @Override
    public StoreKind convert(String text) {
      try {
        return StoreKind.valueOf(text.toUpperCase(Locale.ROOT).replace('-', '_'));
      } catch (IllegalArgumentException e) {
        throw new TypeConversionException("expected skerry, victoria-metrics or questdb");
      }
    }
  }
}
