package io.skerry.cli.admin;

import io.skerry.api.read.ExactLines;
import io.skerry.base.cluster.ClusterSpec;
import io.skerry.base.cluster.SettingsStore;
import io.skerry.base.env.ObjectStore;
import io.skerry.log.store.UnflushedEntries;
import io.skerry.lsm.BufferSnapshot;
import io.skerry.query.protocol.ReplicaFilters;
import io.skerry.runtime.StartupException;
import io.skerry.runtime.store.LocalDisk;
import io.skerry.runtime.store.WholeFile;
import io.skerry.series.Matcher;
import io.skerry.series.Selection;
import io.skerry.series.SeriesCursor;
import io.skerry.series.SeriesKey;
import io.skerry.storage.data.LoggedPoints;
import java.io.File;
import java.io.IOException;
import java.io.OutputStream;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Objects;
import java.util.function.Function;

/** Writes the unflushed points on a stopped log node's disk as the lines that an import takes. */
final class LogExport {
  private static final int BATCH_BYTES = 1 << 20;

  private final ObjectStore store;
  private final ClusterSpec cluster;
  private final ExactLines lines;

  /** Those of the current region. */
  private Function<SeriesKey, String> spellings = _ -> "";

  private long points;
  private boolean whole = true;

  LogExport(ObjectStore store, ClusterSpec cluster) throws IOException {
    lines = new ExactLines(false, ReplicaFilters.of(SettingsStore.load(store)).label());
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
      WholeFile.write(output, out -> write(chosen, out));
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

  private void write(List<UnflushedEntries> regions, OutputStream out) throws IOException {
    for (UnflushedEntries entries : regions) {
      long before = points;
      LoggedPoints reader =
          new LoggedPoints(
              store,
              cluster,
              entries.region(),
              entries.state().checkpoint(),
              batch -> write(batch, out));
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

  private void write(BufferSnapshot batch, OutputStream out) {
    try (SeriesCursor series = batch.scan(Selection.of(Matcher.COPIES_FOR_IMPORT))) {
      while (series.next()) {
        points += series.points().size();
        lines.add(series.key(), spellings.apply(series.key()), series.points());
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
