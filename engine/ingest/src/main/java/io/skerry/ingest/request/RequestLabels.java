package io.skerry.ingest.request;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.skerry.base.bytes.ByteWriter;
import io.skerry.base.bytes.Slice;
import io.skerry.rows.Keys;
import java.util.Collections;
import java.util.HashMap;
import java.util.Map;
import java.util.NavigableMap;
import java.util.TreeMap;
import java.util.function.Predicate;

/**
 * The labels that a request's parameters give to every series in it. A series' own label of the
 * same name and another value is kept as {@code exported_NAME}, as in a Prometheus scrape, so that
 * series which differ in it stay apart.
 */
public final class RequestLabels {
  private static final int SLACK_BYTES = 32;

  public static final RequestLabels NONE = of(Map.of());

  private final NavigableMap<String, String> byName;
  private final String names;
  private final Slice key;

  private RequestLabels(NavigableMap<String, String> byName) {
    this.byName = byName;
    names = String.join("=", byName.keySet());
    var out = new ByteWriter();
    byName.forEach(
        (name, value) -> {
          out.writeString(name);
          out.writeString(value);
        });
    out.reserve(SLACK_BYTES);
    key = out.slice();
  }

  /** Throws {@link BodyException} if a label cannot be stored. */
  public static RequestLabels of(Map<String, String> labels) {
    if (labels.size() > Limits.REQUEST_LABELS) {
      throw BodyException.undecodable(
          "the parameters give over " + Limits.REQUEST_LABELS + " labels");
    }
    NavigableMap<String, String> sorted = new TreeMap<>(Keys.NAME_ORDER);
    labels.forEach(
        (name, value) -> {
          check(name, value);
          sorted.put(name, value);
        });
    return new RequestLabels(Collections.unmodifiableNavigableMap(sorted));
  }

  /** In the order of a key. */
  public NavigableMap<String, String> byName() {
    return byName;
  }

  /** Equal for two requests whose labels have the same names. */
  public String names() {
    return names;
  }

  /** As a key holds them, from the start of an array in which some slack follows. */
  public Slice asKey() {
    return key;
  }

  /** A series' own labels together with these. */
  public Map<String, String> addTo(Map<String, String> own) {
    Map<String, String> all = new HashMap<>(own);
    all.values().removeIf(String::isEmpty);
    byName.forEach(
        (name, value) -> {
          String displaced = all.put(name, value);
          if (displaced != null && !displaced.equals(value)) {
            all.put(exportedName(name, all::containsKey), displaced);
          }
        });
    return all;
  }

  /** The name under which a series keeps its own label: the first that is free. */
  public String exportedName(String name, Predicate<String> seriesHas) {
    do {
      name = "exported_" + name;
    } while (seriesHas.test(name) || byName.containsKey(name));
    return name;
  }

  private static void check(String name, String value) {
    if (name.isEmpty() || name.contains("=") || name.equals("__name__")) {
      throw BodyException.undecodable("a parameter cannot give a label the name '" + name + "'");
    } else if (value.isEmpty()) {
      throw BodyException.undecodable("a parameter gives the label " + name + " no value");
    } else if (Math.max(name.getBytes(UTF_8).length, value.getBytes(UTF_8).length)
        > Limits.NAME_BYTES) {
      throw BodyException.undecodable(
          "a parameter gives a label a name or value of over " + Limits.NAME_BYTES + " bytes");
    }
  }
}
