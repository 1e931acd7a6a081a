package io.skerry.cli.local;

import io.skerry.api.admin.ReplicaLabelRules;
import io.skerry.api.read.Lookback;
import io.skerry.base.cluster.ClusterSettings;
import io.skerry.base.cluster.ClusterSpec;
import io.skerry.base.cluster.DigestKey;
import io.skerry.base.cluster.LevelStore;
import io.skerry.base.cluster.SettingsStore;
import io.skerry.base.cluster.Splits;
import io.skerry.base.env.ObjectStore;
import io.skerry.base.format.Levels;
import io.skerry.cli.options.RetentionFlag;
import io.skerry.cli.options.TimeSpan;
import io.skerry.gateway.replicas.Replicas;
import io.skerry.ingest.otlp.OtlpNaming;
import io.skerry.runtime.StartupException;
import io.skerry.runtime.store.StoreCheck;
import io.skerry.storage.backup.Claims;
import java.io.IOException;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.UUID;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Option;

/** What is set when a cluster is formatted. Left out later, each keeps its stored value. */
final class FormatOptions {
  private static final int DEFAULT_REGIONS = 24;
  private static final int MAX_REGIONS = 1_000_000;

  @Option(names = "--regions", paramLabel = "N", description = "Regions (default: 24).")
  @Nullable Integer regions;

  @Option(
      names = "--topics",
      paramLabel = "N",
      description = "Log topics (default: one for each 200 regions).")
  @Nullable Integer topics;

  @Option(
      names = "--partition-by",
      paramLabel = "LABEL[,LABEL]",
      description = "The labels that choose a series' region (default: all but the metric name).")
  @Nullable String partitionBy;

  @Option(
      names = "--retention",
      paramLabel = "TIME",
      description = "Keep points for this long, as in 90d (default: forever). Never shortens it.")
  @Nullable TimeSpan retention;

  @Option(
      names = "--lookback",
      paramLabel = "TIME",
      description = "How old a series' latest point may be to count in queries (at first 5m).")
  @Nullable TimeSpan lookback;

  @Option(
      names = "--replica-label",
      paramLabel = "LABEL",
      description =
          "Of senders that differ only in this label, show one at a time (at first none).")
  @Nullable String replicaLabel;

  @Option(
      names = "--replica-interval",
      paramLabel = "TIME",
      description =
          "The longest time between such senders' scrapes or polls, as in 1m. The label needs it.")
  @Nullable TimeSpan replicaInterval;

  /** A command's own reasons to refuse a cluster. */
  @FunctionalInterface
  interface Check {
    void run(ClusterSpec cluster) throws IOException;
  }

  /**
   * Formats the store unless it holds a cluster, which must then agree with these options. One that
   * is refused is left as it was.
   */
  ClusterSpec loadOrFormat(ObjectStore store, Map<String, String> logZones, Check check)
      throws IOException {
    Optional<Long> lookbackMillis =
        Optional.ofNullable(lookback).map(FormatOptions::lookbackMillis);
    Optional<ClusterSpec> stored = ClusterSpec.load(store);
    List<String> partitionLabels = stored.map(ClusterSpec::partitionBy).orElseGet(this::labels);
    Optional<String> label =
        Optional.ofNullable(replicaLabel).map(name -> labelOf(name, partitionLabels));
    Optional<Long> intervalMillis =
        Optional.ofNullable(replicaInterval).map(FormatOptions::intervalMillis);
    if (label.isPresent() && intervalMillis.isEmpty()) {
      refuse(
          ReplicaLabelRules.objectionWithoutInterval(
              label.get(), SettingsStore.load(store), "it as in --replica-interval 1m"));
    }
    if (stored.isEmpty()) {
      ClusterSpec planned = plan(logZones);
      StoreCheck.run(store);
      Claims.forCluster(store);
      found(store);
      new LevelStore(store).format(Levels.OF_THIS_RELEASE);
      if (planned.format(store)) {
        RetentionFlag.keepAtLeast(store, retention);
      }
      stored = ClusterSpec.load(store);
    }
    ClusterSpec cluster = stored.orElseThrow(() -> new IOException("the store lost a write"));
    checkSame("--regions", regions, cluster.regions());
    checkSame("--topics", topics, cluster.topics());
    checkSame("--partition-by", partitionBy == null ? null : labels(), cluster.partitionBy());
    if (label.isPresent()) {
      refuse(ReplicaLabelRules.objectionToLabel(label.get(), SettingsStore.load(store)));
    }
    check.run(cluster);
    if (retention != null) {
      new RetentionFlag(retention).lengthen(store);
    }
    if (lookbackMillis.isPresent()) {
      SettingsStore.update(store, old -> old.with(Lookback.SETTING, lookbackMillis.get()));
    }
    if (intervalMillis.isPresent()) {
      SettingsStore.update(store, old -> old.with(Replicas.INTERVAL, intervalMillis.get()));
    }
    if (label.isPresent()) {
      SettingsStore.update(store, old -> ReplicaLabelRules.withLabel(old, label.get()));
    }
    return cluster;
  }

  private static void refuse(Optional<String> objection) {
    if (objection.isPresent()) {
      throw new StartupException(objection.get());
    }
  }

  /** Writes a new cluster's settings, in place of what a command that failed has left. */
  private void found(ObjectStore store) throws IOException {
    ClusterSettings seen = SettingsStore.load(store);
    // Another command may have formatted the store first, and then its settings stand.
    if (ClusterSpec.load(store).isEmpty()) {
      SettingsStore.update(
          store,
          old ->
              old.version() == seen.version()
                  ? RetentionFlag.foundedWith(old, retention)
                      .with(OtlpNaming.SETTING, OtlpNaming.EXACT.toString())
                      .with(DigestKey.SETTING, UUID.randomUUID().toString())
                      .with(
                          Splits.SETTING, old.get(Splits.SETTING).withSpread(Splits.ALL_PARTITIONS))
                  : old);
    }
  }

  /** Only a controller can see to it that every running node has a change. */
  void refuseChanges(ClusterSettings settings, List<String> partitionLabels) {
    if (retention != null && new RetentionFlag(retention).isLonger(settings)) {
      throw refusalOf("retention", retention);
    } else if (lookback != null && lookbackMillis(lookback) != settings.get(Lookback.SETTING)) {
      throw refusalOf("lookback", lookback);
    } else if (replicaLabel != null
        && !labelOf(replicaLabel, partitionLabels).equals(settings.get(Replicas.LABEL))) {
      throw refusalOf(
          "replica-label",
          replicaLabel + " --interval " + Objects.requireNonNullElse(replicaInterval, "TIME"));
    } else if (replicaInterval != null
        && intervalMillis(replicaInterval) != settings.get(Replicas.INTERVAL)) {
      throw refusalOf("replica-interval", "replica-label --interval", replicaInterval);
    }
  }

  private static StartupException refusalOf(String setting, Object value) {
    return refusalOf(setting, setting, value);
  }

  private static StartupException refusalOf(String option, String command, Object value) {
    return new StartupException(
        "--%s differs from the setting of a cluster that has already started. Leave it out, and run 'skerry %s %s'"
            .formatted(option, command, value));
  }

  private static long intervalMillis(TimeSpan interval) {
    try {
      return Replicas.intervalOf(interval.duration());
    } catch (IllegalArgumentException bad) {
      throw new StartupException(String.valueOf(bad.getMessage()), bad);
    }
  }

  private static String labelOf(String name, List<String> partitionBy) {
    try {
      return Replicas.labelOf(name, partitionBy);
    } catch (IllegalArgumentException bad) {
      throw new StartupException(String.valueOf(bad.getMessage()), bad);
    }
  }

  private static long lookbackMillis(TimeSpan lookback) {
    try {
      return Lookback.millisOf(lookback.duration());
    } catch (IllegalArgumentException bad) {
      throw new StartupException(String.valueOf(bad.getMessage()), bad);
    }
  }

  private ClusterSpec plan(Map<String, String> logZones) {
    int regionCount = Objects.requireNonNullElse(regions, DEFAULT_REGIONS);
    if (regionCount < 1 || regionCount > MAX_REGIONS) {
      throw new StartupException("--regions must be from 1 to " + MAX_REGIONS);
    }
    int topicCount =
        Objects.requireNonNullElse(
            topics, Math.ceilDiv(regionCount, ClusterSpec.REGIONS_PER_TOPIC));
    if (labels().contains("__name__")) {
      throw new StartupException(
          "--partition-by cannot use __name__: a row's fields stay together");
    }
    // This cannot be mended later, and no likely label has such a character.
    for (String label : labels()) {
      if (!label.matches("[^\\h#;=\"'\\[\\]{}]+")) {
        throw new StartupException(
            "--partition-by takes label names between commas, unlike '" + label + "'");
      }
    }
    try {
      return ClusterSpec.plan(
          UUID.randomUUID().toString(), regionCount, topicCount, labels(), logZones);
    } catch (IllegalArgumentException impossible) {
      throw new StartupException(String.valueOf(impossible.getMessage()), impossible);
    }
  }

  private List<String> labels() {
    return Stream.of(Objects.requireNonNullElse(partitionBy, "").split(","))
        .map(String::strip)
        .filter(label -> !label.isEmpty())
        .sorted()
        .distinct()
        .toList();
  }

  private static void checkSame(String option, @Nullable Object given, Object stored) {
    if (given != null && !given.equals(stored)) {
      throw new StartupException(
          "the cluster was created with %s %s, which cannot change to %s"
              .formatted(option, stored, given));
    }
  }
}
