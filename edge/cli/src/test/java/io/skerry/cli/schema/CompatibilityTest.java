package io.skerry.cli.schema;

import static org.assertj.core.api.Assertions.assertThat;

import io.skerry.base.codec.Tag;
import io.skerry.base.format.Since;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import org.junit.jupiter.api.Test;

/** Shows that the check of the schema passes what is safe and names what is not. */
final class CompatibilityTest {
  record Inner(int x) {}

  record Base(long a, long b, List<Inner> c) {}

  record Renamed(long a, long b, List<Inner> c) {}

  record Grown(long a, long b, List<Inner> c, String d, Optional<Inner> e) {}

  record GrownAtALevel(
      long a, long b, List<Inner> c, @Since(2) String d, @Since(2) Optional<Inner> e) {}

  record GrownWithoutZero(long a, long b, List<Inner> c, @Since(2) Inner d) {}

  record Swapped(long b, long a, List<Inner> c) {}

  record Shrunk(long a, long b) {}

  record WithoutZero(long a, long b, List<Inner> c, Inner d) {}

  record OtherInner(String x) {}

  record Retyped(long a, long b, List<OtherInner> c) {}

  sealed interface Command {}

  sealed interface Unmarked {}

  sealed interface Marked {}

  @Tag(1)
  record Append() implements Command, Unmarked, Marked {}

  @Tag(2)
  record Careless() implements Unmarked {}

  @Tag(2)
  @Since(2)
  record Careful() implements Marked {}

  enum Color {
    RED
  }

  enum MoreColors {
    RED,
    BLUE
  }

  enum MoreColorsAtALevel {
    RED,
    @Since(2)
    BLUE
  }

  record Painted(Color color) {}

  record Repainted(MoreColors color) {}

  record RepaintedAtALevel(MoreColorsAtALevel color) {}

  private static List<String> asMessage(Class<?> before, Class<?> after) {
    return Compatibility.breaks(
        Schema.of(1, Map.of("m", before), Map.of()), Schema.of(1, Map.of("m", after), Map.of()));
  }

  private static List<String> asStored(Class<?> before, int level, Map<String, Class<?>> after) {
    return Compatibility.breaks(
        Schema.of(1, Map.of(), Map.of("v1", before)), Schema.of(level, Map.of(), after));
  }

  @Test
  void messagesMayGainFieldsAndKinds() {
    assertThat(asMessage(Base.class, Renamed.class)).isEmpty();
    assertThat(asMessage(Base.class, Grown.class)).isEmpty();
    assertThat(asMessage(Command.class, Unmarked.class)).isEmpty();
  }

  @Test
  void messagesMayChangeInNoOtherWay() {
    assertThat(asMessage(Base.class, Swapped.class)).hasSize(2);
    assertThat(asMessage(Base.class, Shrunk.class)).singleElement().asString().contains("removed");
    assertThat(asMessage(Base.class, WithoutZero.class))
        .singleElement()
        .asString()
        .contains("Optional");
    assertThat(asMessage(Base.class, Retyped.class))
        .singleElement()
        .asString()
        .contains("was int and is String");
  }

  @Test
  void enumsGainConstantsOnlyAtANewLevel() {
    assertThat(asMessage(Painted.class, Repainted.class))
        .singleElement()
        .asString()
        .contains("BLUE", "@Since(2)");
    assertThat(asMessage(Painted.class, RepaintedAtALevel.class)).hasSize(1);
    assertThat(
            Compatibility.breaks(
                Schema.of(1, Map.of("m", Painted.class), Map.of()),
                Schema.of(2, Map.of("m", RepaintedAtALevel.class), Map.of())))
        .isEmpty();
    assertThat(asStored(Painted.class, 2, Map.of("v1", Repainted.class))).hasSize(1);
    assertThat(asStored(Painted.class, 2, Map.of("v1", RepaintedAtALevel.class))).isEmpty();
  }

  @Test
  void storedRecordsMayGainFieldsAtANewLevel() {
    assertThat(asStored(Base.class, 2, Map.of("v1", GrownAtALevel.class))).isEmpty();
    assertThat(asStored(Base.class, 1, Map.of("v1", GrownAtALevel.class))).hasSize(2);
    assertThat(asStored(Base.class, 2, Map.of("v1", GrownWithoutZero.class)))
        .singleElement()
        .asString()
        .contains("Optional");
  }

  @Test
  void whatIsStoredChangesOnlyAtANewLevel() {
    assertThat(asStored(Base.class, 2, Map.of("v1", Grown.class))).hasSize(2);
    assertThat(asStored(Base.class, 2, Map.of("v2", Careful.class))).hasSize(1);
    assertThat(asStored(Base.class, 2, Map.of("v1", Base.class, "v2", Grown.class))).hasSize(1);
    assertThat(asStored(Base.class, 2, Map.of("v1", Base.class, "v2", Careful.class))).isEmpty();
    assertThat(asStored(Command.class, 2, Map.of("v1", Unmarked.class))).hasSize(1);
    assertThat(asStored(Command.class, 1, Map.of("v1", Marked.class))).hasSize(1);
    assertThat(asStored(Command.class, 2, Map.of("v1", Marked.class))).isEmpty();
  }
}
