package io.skerry.base.cluster;

/**
 * The key of the digests that stand for secrets in labels, such as OTLP's command lines. It is part
 * of series' names, so it never changes, and a restore hands it on. No reader may learn it.
 */
public final class DigestKey {
  /** Drawn when a cluster is formatted. One from before 0.10.0 has none, and uses its id. */
  public static final Setting<String> SETTING = Setting.of("digest-key", String.class, "");

  private DigestKey() {}

  public static String of(ClusterSettings settings, ClusterSpec cluster) {
    return settings.has(SETTING) ? settings.get(SETTING) : cluster.id();
  }

  /** The settings of a cluster, for one with another id that goes on with its series. */
  public static ClusterSettings handedOn(ClusterSettings settings, ClusterSpec cluster) {
    return settings.with(SETTING, of(settings, cluster));
  }
}
