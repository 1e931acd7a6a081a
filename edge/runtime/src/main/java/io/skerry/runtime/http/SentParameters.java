package io.skerry.runtime.http;

import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static java.nio.charset.StandardCharsets.UTF_8;

import io.netty.handler.codec.http.QueryStringDecoder;
import java.util.Collections;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.function.Function;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** The parameters of a URL, and of a form after it. They never change, so requests share them. */
final class SentParameters {
  private record Derived(Function<?, ?> reader, @Nullable String db, Object value) {}

  static final SentParameters NONE = new SentParameters(Map.of(), true);

  /** A URL or a form must have fewer. */
  static final int COUNT_MAX = 10_000;

  /** The values have one character for each byte. */
  private final Map<String, List<String>> byName;

  /** Whether all those characters are already the text. */
  private final boolean ascii;

  private volatile @Nullable Derived derived;

  private SentParameters(Map<String, List<String>> byName, boolean ascii) {
    this.byName = byName;
    this.ascii = ascii;
  }

  /** These and more, given with one character for each byte. Throws the refusal of bad ones. */
  SentParameters plus(String encoded) {
    Map<String, List<String>> all = new LinkedHashMap<>(byName);
    boolean allAscii = ascii;
    int count = 0;
    for (Map.Entry<String, List<String>> parameter : decode(encoded).entrySet()) {
      for (String value : parameter.getValue()) {
        allAscii &= SentText.isAscii(value);
        count++;
      }
      all.merge(
          new String(parameter.getKey().getBytes(ISO_8859_1), UTF_8),
          List.copyOf(parameter.getValue()),
          (earlier, later) -> Stream.concat(earlier.stream(), later.stream()).toList());
    }
    if (count >= COUNT_MAX) {
      throw new HttpException(400, "a request must have under " + COUNT_MAX + " parameters");
    }
    return new SentParameters(all, allAscii);
  }

  private static Map<String, List<String>> decode(String encoded) {
    try {
      // The decoder would end at a #, as at a URL's fragment. Neither a form nor a target has one.
      String escaped = encoded.replace("#", "%23");
      return new QueryStringDecoder(escaped, ISO_8859_1, false, COUNT_MAX, true).parameters();
    } catch (IllegalArgumentException badEscape) {
      throw new HttpException(400, "a parameter has a bad percent escape");
    }
  }

  /** Throws the refusal if a value is not UTF-8. */
  List<String> values(String name) {
    List<String> sent = byName.getOrDefault(name, List.of());
    return ascii
        ? sent
        : sent.stream().map(value -> SentText.of(value, "the parameter " + name)).toList();
  }

  /** See {@link HttpExchange#derive}. Only the last result is kept. */
  @SuppressWarnings("unchecked") // The same reader gave the value.
  <T> T derive(Function<HttpExchange, T> reader, HttpExchange exchange) {
    String db = exchange.caller().db();
    Derived last = derived;
    if (last == null || !last.reader.equals(reader) || !Objects.equals(last.db, db)) {
      last = new Derived(reader, db, reader.apply(exchange));
      derived = last;
    }
    return (T) last.value;
  }

  Set<String> names() {
    return Collections.unmodifiableSet(byName.keySet());
  }

  /** Throws the refusal now, where reading one of them would later. */
  void check() {
    byName.keySet().forEach(this::values);
  }
}
