package io.skerry.cli.admin;

import io.skerry.api.read.ExactLines;
import io.skerry.base.cluster.ClusterSettings;
import io.skerry.base.cluster.ClusterSpec;
import io.skerry.base.cluster.RegionLayout;
import io.skerry.base.cluster.SettingsStore;
import io.skerry.base.env.ObjectStore;
import io.skerry.log.store.UnflushedEntries;
import io.skerry.lsm.BufferSnapshot;
import io.skerry.query.protocol.ReplicaFilters;
import io.skerry.runtime.StartupException;
import io.skerry.runtime.store.LocalDisk;
import io.skerry.runtime.store.WholeFile;
import io.skerry.series.Matcher;
import io.skerry.series.Points;
import io.skerry.series.Selection;
import io.skerry.series.SeriesCursor;
import io.skerry.series.SeriesKey;
import io.skerry.storage.backup.FlushedChanges;
import io.skerry.storage.data.LoggedPoints;
import java.io.File;
import java.io.IOException;
import java.io.OutputStream;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.function.Function;

/**
 * Writes the unflushed points on a stopped log node's disk as the lines that an import takes. Those
 * that would undo a flushed write or a delete go to a second file.
 */
final class LogExport {
  private static final int BATCH_BYTES = 1 << 20;

  private final ObjectStore store;
  private final ClusterSpec cluster;
  private final ExactLines lines;
  private final RegionLayout layout;

  /** Those of the current region. */
  private Function<SeriesKey, String> spellings = _ -> "";

  private long points;
  private long doubtfulPoints;
  private boolean whole = true;

  LogExport(ObjectStore store, ClusterSpec cluster) throws IOException {
    ClusterSettings settings = SettingsStore.load(store);
    lines = new ExactLines(false, ReplicaFilters.of(settings).label());
    layout = RegionLayout.of(cluster, settings);
    this.store = store;
    this.cluster = cluster;
  }

  /**
   * Says whether every write could be read. It works on links to the files, so they stay as they
   * are.
   *
   * @param prefix what the names of the log's files have before the usual ones
   * @param regions all if empty
   */
  boolean run(Path data, String prefix, List<Integer> regions, Path output) throws IOException {
    List<String> names =
        new LocalDisk(data).list().stream().filter(name -> name.startsWith(prefix)).toList();
    Path links = Files.createTempDirectory("skerry-log-");
    try {
      for (String name : names) {
        Files.createSymbolicLink(
            links.resolve(name.substring(prefix.length())), data.resolve(name).toAbsolutePath());
      }
      List<UnflushedEntries> chosen =
          UnflushedEntries.load(new LocalDisk(links, Files::isSymbolicLink), cluster).stream()
              .filter(entries -> entries.region() != cluster.controlRegion())
              .filter(entries -> regions.isEmpty() || regions.contains(entries.region()))
              .toList();
      if (chosen.isEmpty() || chosen.size() < regions.stream().distinct().count()) {
        throw new StartupException(
            "%s* holds no log%s"
                .formatted(data + "/" + prefix, regions.isEmpty() ? "" : " of regions " + regions));
      }
      Path doubtful = Path.of(output + ".doubtful");
      WholeFile.write(output, out -> WholeFile.write(doubtful, apart -> write(chosen, out, apart)));
      if (doubtfulPoints == 0) {
        Files.delete(doubtful);
      } else {
        System.out.printf(
            "%d of them are in %s instead: the store has another value or a delete for each, which"
                + " may be the later change. Import only those that you know to be right%n",
            doubtfulPoints, doubtful);
      }
      return whole;
    } catch (UncheckedIOException failure) {
      throw new IOException(failure.getMessage(), failure);
    } finally {
      for (File link : Objects.requireNonNull(links.toFile().listFiles())) {
        Files.delete(link.toPath());
      }
      Files.delete(links);
    }
  }

  private void write(List<UnflushedEntries> regions, OutputStream out, OutputStream apart)
      throws IOException {
    for (UnflushedEntries entries : regions) {
      long before = points;
      var flushed =
          new FlushedChanges(store, layout, entries.region(), entries.state().checkpoint());
      LoggedPoints reader =
          new LoggedPoints(
              store,
              cluster,
              entries.region(),
              entries.state().checkpoint(),
              batch -> write(batch, flushed, out, apart));
      spellings = reader::spellingOf;
      entries.forEach(reader::add);
      long last = entries.state().nextSequence() - 1;
      boolean allRead = reader.finish(last);
      whole &= allRead;
      if (points > before || !allRead) {
        System.out.printf(
            "region %d: %d points%s%n",
            entries.region(),
            points - before,
            allRead ? "" : ", and writes that this disk lacks or cannot read");
      }
    }
    System.out.println("exported " + points + " points");
  }

  private void write(
      BufferSnapshot rows, FlushedChanges flushed, OutputStream out, OutputStream apart) {
    List<FlushedChanges.Series> batch = new ArrayList<>();
    try (SeriesCursor series = rows.scan(Selection.of(Matcher.COPIES_FOR_IMPORT))) {
      while (series.next()) {
        if (series.points().size() > 0) {
          batch.add(FlushedChanges.Series.copyOf(series));
        }
      }
    }
    if (!batch.isEmpty()) {
      flushed.mark(batch);
      write(batch, false, out);
      write(batch, true, apart);
    }
  }

  private void write(List<FlushedChanges.Series> batch, boolean inDoubt, OutputStream out) {
    try {
      for (FlushedChanges.Series series : batch) {
        Points chosen = series.those(inDoubt);
        if (chosen.size() > 0) {
          points += chosen.size();
          doubtfulPoints += inDoubt ? chosen.size() : 0;
          lines.add(series.key(), spellings.apply(series.key()), chosen);
        }
        if (lines.bytes() >= BATCH_BYTES) {
          out.write(lines.take());
        }
      }
      out.write(lines.take());
    } catch (IOException failure) {
      throw new UncheckedIOException(failure);
    }
  }
}
