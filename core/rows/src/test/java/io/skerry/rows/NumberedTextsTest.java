package io.skerry.rows;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.stream.Collectors.counting;
import static java.util.stream.Collectors.groupingBy;
import static org.assertj.core.api.Assertions.assertThat;

import io.skerry.base.bytes.ByteWriter;
import io.skerry.base.bytes.Slice;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.SplittableRandom;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class NumberedTextsTest {
  private final SplittableRandom random = new SplittableRandom(1);
  private final NumberedTexts table = new NumberedTexts(new Digests(1));

  @Test
  void anyTextKeepsItsNumberAndReadsBack() {
    Map<Slice, Integer> numbers = new LinkedHashMap<>();
    ByteWriter scratch = new ByteWriter();
    for (int round = 0; round < 50_000; round++) {
      Slice text = anyText();
      numbers.putIfAbsent(text, numbers.size());
      assertThat(table.intern(text)).isEqualTo(numbers.get(text));
      assertThat(table.text(numbers.get(text), scratch)).isEqualTo(text);
      assertThat(possibleNames(text)).hasSizeLessThanOrEqualTo(2 * text.length());
    }
    var copy = new NumberedTexts(new Digests(2));
    copy.internPacked(table.pack(0, 1000), 0);
    copy.reserve(table.count(), 0);
    copy.internPacked(table.pack(7, table.count()), 1000 - 7);
    assertThat(copy.count()).isEqualTo(numbers.size());
    Set<Slice> labels = new HashSet<>();
    numbers.forEach(
        (text, number) -> {
          assertThat(copy.text(number, scratch)).isEqualTo(text);
          assertThat(copy.tryFind(text)).isEqualTo(number);
          copy.visitNewLabels(
              number, (array, at, length) -> labels.add(new Slice(array, at, length)));
          byte[] key = text.toArray();
          for (int at = 0, end; copy.mayBeKey(number) && at < key.length; at = end) {
            end = Keys.textEnd(key, Keys.textEnd(key, at));
            assertThat(labels.contains(new Slice(key, at, end - at))).isTrue();
          }
        });
  }

  @Test
  void aHashFindsItsTextUnlessAnotherHasItToo() {
    List<Slice> keys =
        IntStream.range(0, 300_000).mapToObj(n -> Keys.encode(Map.of("k", "v" + n))).toList();
    keys.forEach(table::intern);
    Map<Integer, Long> sharing = keys.stream().collect(groupingBy(table::hashOf, counting()));
    assertThat(sharing.size()).isLessThan(keys.size());
    assertThat(keys.stream().mapToInt(key -> table.onlyWith(table.hashOf(key))).toArray())
        .isEqualTo(
            IntStream.range(0, keys.size())
                .map(number -> sharing.get(table.hashOf(number)) == 1 ? number : -1)
                .toArray());
  }

  @Test
  void theChecksumTellsTheOrderAndNotTheSeed() {
    NumberedTexts same = new NumberedTexts(new Digests(2));
    NumberedTexts reversed = new NumberedTexts(new Digests(1));
    List<Slice> texts = List.of(Schema.of("a").bytes(), Keys.encode(Map.of("k", "v")));
    texts.forEach(table::intern);
    texts.forEach(same::intern);
    texts.reversed().forEach(reversed::intern);
    assertThat(table.checksum()).isEqualTo(same.checksum()).isNotEqualTo(reversed.checksum());
  }

  @Test
  void labelsThatKeysShareAreHeldOnce() {
    for (int pod = 0; pod < 100_000; pod++) {
      int number =
          table.intern(
              Keys.encode(
                  Map.of(
                      "image",
                      "i".repeat(100) + pod % 20,
                      "pod",
                      "p" + pod,
                      "zone",
                      "z".repeat(200))));
      assertThat(table.mayBeKey(number)).isTrue();
    }
    assertThat(table.heapBytes() / table.count()).isLessThan(40);
  }

  @Test
  void aLinesSchemaMayBeStoredUnderEitherSpelling() {
    assertThat(possibleNames(Schema.ofLine("grid", List.of("hz", "power_max")).bytes()))
        .containsExactly("grid_hz", "grid_power_max", "grid_power_max::grid");
    assertThat(possibleNames(Schema.of("up").bytes())).containsExactly("up");
  }

  private static List<String> possibleNames(Slice text) {
    List<String> names = new ArrayList<>();
    SpelledNames.forEachPossible(text, name -> names.add(new String(name.toArray(), UTF_8)));
    return names;
  }

  private Slice anyText() {
    return switch (random.nextInt(4)) {
      case 0 -> Schema.of("m" + random.nextInt(500)).bytes();
      case 1 -> {
        byte[] bytes = new byte[random.nextInt(9)];
        for (int at = 0; at < bytes.length; at++) {
          bytes[at] = (byte) (random.nextInt(4) | (random.nextInt(8) == 0 ? 0x80 : 0));
        }
        yield Slice.of(bytes);
      }
      default ->
          Keys.encode(
              Map.of("device", "d" + random.nextInt(300), "site", "s".repeat(random.nextInt(200))));
    };
  }
}
