package io.skerry.ingest.otlp;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.skerry.base.bytes.Slice;
import io.skerry.ingest.otlp.LabelSet.Label;
import io.skerry.ingest.output.PointWriter.Flaw;
import io.skerry.rows.Partitioner;
import java.util.Arrays;
import java.util.HexFormat;
import java.util.List;
import java.util.function.Predicate;
import java.util.stream.Stream;

/**
 * The labels that a resource gives to its series and to its {@code target_info}.
 *
 * <p>An SDK describes its process in a kilobyte or two, which each bucket of each histogram would
 * repeat. So with exact names such attributes go on {@code target_info} alone. Two resources may
 * differ only in them, as forked workers do in {@code process.pid}, so the series keep a hash:
 *
 * <pre>
 * {"jobs.done", job="shop", "host.name"="h1", otel_resource="5f0c…"}
 * target_info{job="shop", "host.name"="h1", otel_resource="5f0c…", "process.pid"="41"}
 * </pre>
 *
 * @param service its {@code job} and {@code instance}
 * @param onSeries the other labels of its series
 * @param onInfo the other labels of its {@code target_info}
 * @param hasInfo whether it gets that series
 * @param isOneProcess whether it says enough that no other process has the same
 * @param repeats which of its deltas may have the time of another
 */
record OtlpResource(
    LabelSet service,
    LabelSet onSeries,
    LabelSet onInfo,
    boolean hasInfo,
    boolean isOneProcess,
    Repeats repeats) {
  static final OtlpResource NONE =
      new OtlpResource(LabelSet.NONE, LabelSet.NONE, LabelSet.NONE, false, false, Repeats.NONE);

  private static final String HASH_LABEL = "otel_resource";

  /** How such attributes' keys begin. A change to this list renames stored series. */
  private static final List<Slice> DESCRIBING =
      keys(
          "process.",
          "telemetry.",
          "os.",
          "webengine.",
          "host.arch",
          "host.cpu.",
          "host.image.",
          "container.command",
          "container.image.",
          "container.runtime");

  /** A process's number tells it apart only together with one of these. */
  private static final List<Slice> PLACES =
      keys("host.name", "host.id", "container.id", "k8s.pod.uid", "k8s.pod.name");

  private static final Slice SERVICE = key("service.name");
  private static final Slice NAMESPACE = key("service.namespace");
  private static final Slice INSTANCE = key("service.instance.id");
  private static final Slice FUNCTION_INSTANCE = key("faas.instance");
  private static final Slice PID = key("process.pid");
  private static final Slice SDK = key("telemetry.sdk.name");
  private static final Slice MICROMETER = key("io.micrometer");

  /**
   * Takes a resource's attributes that have been read.
   *
   * @param routing the labels that choose a region or name a replica, which series always keep
   */
  static OtlpResource of(OtlpAttributes attributes, OtlpNaming naming, Predicate<String> routing)
      throws Flaw {
    String name = attributes.remove(SERVICE);
    String namespace = name.isEmpty() ? "" : attributes.remove(NAMESPACE);
    String instance = attributes.remove(INSTANCE);
    LabelSet service =
        LabelSet.of("job", namespace.isEmpty() ? name : namespace + "/" + name)
            .over(LabelSet.of("instance", instance));
    boolean isOneProcess =
        !instance.isEmpty()
            || attributes.has(FUNCTION_INSTANCE)
            || (attributes.has(PID) && PLACES.stream().anyMatch(attributes::has));
    Repeats repeats =
        attributes.has(SDK, MICROMETER)
            ? Repeats.ANY
            : attributes.has(SDK) ? Repeats.INSTANTS : Repeats.NONE;
    LabelSet all = attributes.labels();
    Predicate<Label> describes =
        label -> isDescribing(label.name()) && !routing.test(new String(label.name(), UTF_8));
    LabelSet description = naming == OtlpNaming.EXACT ? all.only(describes) : LabelSet.NONE;
    if (description.size() == 0) {
      // Without an instance it must be told from its service's other resources, however bare it is.
      boolean hasInfo = service.size() > 0 && (all.size() > 0 || instance.isEmpty());
      return new OtlpResource(service, all, all, hasInfo, isOneProcess, repeats);
    }
    Slice text = description.key();
    long hash = Partitioner.hash(text.array(), text.offset(), text.length());
    LabelSet onSeries =
        LabelSet.of(HASH_LABEL, HexFormat.of().toHexDigits(hash))
            .over(all.only(describes.negate()));
    LabelSet shown = description.only(label -> !CommandLines.isKey(Slice.of(label.name())));
    return new OtlpResource(service, onSeries, onSeries.over(shown), true, isOneProcess, repeats);
  }

  private static boolean isDescribing(byte[] name) {
    for (Slice start : DESCRIBING) {
      if (name.length >= start.length()
          && name[0] == start.array()[0]
          && Arrays.equals(name, 0, start.length(), start.array(), 0, start.length())) {
        return true;
      }
    }
    return false;
  }

  private static List<Slice> keys(String... texts) {
    return Stream.of(texts).map(OtlpResource::key).toList();
  }

  private static Slice key(String text) {
    return Slice.of(text.getBytes(UTF_8));
  }
}
