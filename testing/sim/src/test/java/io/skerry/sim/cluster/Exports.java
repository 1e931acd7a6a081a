package io.skerry.sim.cluster;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import io.skerry.api.read.ExactLines;
import io.skerry.api.write.BucketTexts;
import io.skerry.base.Spelling;
import io.skerry.base.bytes.ByteReader;
import io.skerry.base.bytes.Slice;
import io.skerry.base.cluster.SettingsStore;
import io.skerry.base.format.Levels;
import io.skerry.ingest.WriteParser;
import io.skerry.ingest.request.Parsed;
import io.skerry.ingest.request.Precision;
import io.skerry.ingest.request.RequestLabels;
import io.skerry.lsm.FileStore;
import io.skerry.query.protocol.ReadTask;
import io.skerry.query.protocol.SeriesStreamReader;
import io.skerry.series.Bucket;
import io.skerry.series.Matcher;
import io.skerry.series.Points;
import io.skerry.series.RollupTexts;
import io.skerry.series.Selection;
import io.skerry.series.SeriesKey;
import io.skerry.series.retention.Cutoffs;
import io.skerry.series.retention.RolledUpTimes;
import io.skerry.storage.backup.Backup;
import io.skerry.storage.backup.BackupScan;
import io.skerry.storage.backup.Copier;
import io.skerry.storage.backup.Workforce;
import io.skerry.testkit.SimStore;
import io.skerry.testkit.SimWorld;
import java.io.IOException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.OptionalLong;
import java.util.stream.LongStream;

/** Takes a {@link PairedCluster}'s points to another, as the lines that the tools send. */
final class Exports {
  private Exports() {}

  /** An exact export up to a time. */
  static List<String> of(PairedCluster test, long maxNanos) {
    Selection all = Selection.of(Matcher.COPIES_AS_STORED).between(Long.MIN_VALUE, maxNanos);
    var task = new ReadTask.StreamPoints(List.of(ReadTask.Filter.of(all)), true, false, true, true);
    var lines = new Lines();
    var reader = new SeriesStreamReader(lines);
    for (Slice chunk : test.read(task, false)) {
      for (var in = new ByteReader(chunk); in.hasRemaining(); ) {
        reader.readEntry(in);
      }
    }
    return linesOf(lines.text);
  }

  /** Flushes and backs up, and gives what a restore of every series would send. */
  static List<String> ofBackup(PairedCluster test) throws IOException {
    test.operator.flush(PairedCluster.PATIENCE);
    test.world.cluster().format(test.world.store());
    SimStore backups = new SimWorld(0, test.world.cluster()).store();
    new Backup(new Copier(test.world.store(), backups, Workforce.SERIAL)).run(0);
    var restored = new Restored(new ExactLines(false, "replica"));
    new BackupScan(backups, backups.copy(), FileStore::forOneJob, OptionalLong.empty())
        .run(
            List.of(Selection.of().withUse(Selection.Use.RESTORE)),
            Cutoffs.NONE,
            Workforce.SERIAL,
            () -> restored);
    return linesOf(restored.text);
  }

  private static List<String> linesOf(ExactLines text) {
    return new ArrayList<>(new String(text.take(), UTF_8).lines().toList());
  }

  static void send(PairedCluster test, List<String> lines) throws IOException {
    var rolledUp = new RolledUpTimes(SettingsStore.load(test.world.store()));
    var buckets = new BucketTexts(rolledUp, false, Levels.OF_THIS_RELEASE.newest());
    test.write(
        partitioner -> {
          var parser = new WriteParser(partitioner);
          parser.setReplicaLabel("replica");
          Slice body = Slice.of(String.join("\n", lines).getBytes(UTF_8));
          Parsed parsed =
              parser.jsonLines(body, false, Precision.MILLISECONDS, RequestLabels.NONE, buckets);
          assertThat(parsed.causes()).isEmpty();
          return parsed.rows();
        });
  }

  static void awaitRollups(PairedCluster test, long dueMillis) {
    for (int waits = 0; hasRawPoints(test, dueMillis); waits++) {
      assertThat(waits).as("waits for rollups").isLessThan(60);
      test.world.runFor(Duration.ofSeconds(10));
    }
  }

  static boolean hasRawPoints(PairedCluster test, long throughMillis) {
    return of(test, throughMillis * 1_000_000).stream().anyMatch(line -> !line.contains("buckets"));
  }

  private record Restored(ExactLines text) implements BackupScan.Sink {
    @Override
    public void add(SeriesKey key, Points part) {
      addLine(key, RollupTexts.ofStored(key, part));
    }

    @Override
    public void addBuckets(SeriesKey key, List<Bucket> buckets) {
      addLine(RollupTexts.keyOfBuckets(key), RollupTexts.ofBuckets(buckets));
    }

    private void addLine(SeriesKey key, Points points) {
      if (points.size() > 0) {
        text.add(key, Spelling.measurement(key.spelling(), key.metric()), points);
      }
    }

    @Override
    public void finish() {}
  }

  /** Writes a stream with its timestamps first as an exact export's lines. */
  private static final class Lines implements SeriesStreamReader.Listener {
    final ExactLines text = new ExactLines(false, "replica");
    private final SeriesKey key = new SeriesKey();
    private final List<Long> times = new ArrayList<>();
    private final Points points = new Points();

    @Override
    public void begin(SeriesKey series) {
      byte[] bytes = new Slice(series.bytes(), series.offset(), series.length()).toArray();
      key.set(series.metric(), bytes, 0, bytes.length);
      times.clear();
      points.clear();
    }

    @Override
    public void timestamps(long[] nanos, int count, boolean repeated) {
      LongStream.of(nanos).limit(count).forEach(times::add);
    }

    @Override
    public void numbers(byte kind, long[] bits, int count) {
      for (int at = 0; at < count; at++) {
        points.add(times.get(points.size()), kind, bits[at]);
      }
    }

    @Override
    public void text(Slice utf8) {
      points.addString(times.get(points.size()), new String(utf8.toArray(), UTF_8));
    }

    @Override
    public void end() {
      text.add(key, points);
    }
  }
}
