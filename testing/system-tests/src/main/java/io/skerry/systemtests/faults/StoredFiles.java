package io.skerry.systemtests.faults;

import io.skerry.systemtests.harness.LocalCluster;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/** The data files in a cluster's object store, by the names that docs/storage.md gives them. */
final class StoredFiles {
  private static final Pattern NAME = Pattern.compile("([0-9]+)-([0-9]+)\\.data");

  record File(int region, long epoch, long counter) {}

  private final Path regions;

  StoredFiles(LocalCluster cluster) {
    this.regions = cluster.dataDir().resolve("store/regions");
  }

  List<File> ofAtLeast(long bytes) {
    List<File> files = new ArrayList<>();
    for (String region : names(regions)) {
      for (String name : names(regions.resolve(region))) {
        Matcher parts = NAME.matcher(name);
        // A file that has just been deleted has the length 0.
        if (parts.matches() && regions.resolve(region).resolve(name).toFile().length() >= bytes) {
          files.add(
              new File(
                  Integer.parseInt(region),
                  Long.parseLong(parts.group(1)),
                  Long.parseLong(parts.group(2))));
        }
      }
    }
    return files;
  }

  private static List<String> names(Path directory) {
    String[] names = Objects.requireNonNullElse(directory.toFile().list(), new String[0]);
    return List.of(names).stream().sorted().toList();
  }
}
