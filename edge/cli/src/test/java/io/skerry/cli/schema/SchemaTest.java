package io.skerry.cli.schema;

import static org.assertj.core.api.Assertions.assertThat;

import com.tngtech.archunit.core.domain.JavaClass;
import com.tngtech.archunit.core.domain.JavaField;
import com.tngtech.archunit.core.domain.JavaModifier;
import com.tngtech.archunit.core.importer.ClassFileImporter;
import com.tngtech.archunit.core.importer.ImportOption;
import io.skerry.base.cluster.Setting;
import io.skerry.base.codec.Codec;
import io.skerry.base.codec.StoredFormat;
import io.skerry.base.codec.positional.PositionalCodec;
import io.skerry.base.env.Protocol;
import io.skerry.base.format.Levels;
import java.lang.reflect.Field;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.HashMap;
import java.util.Map;
import java.util.Set;
import org.junit.jupiter.api.Test;
import tools.jackson.databind.json.JsonMapper;

/**
 * Holds every message and stored record against the last release's schema, so that a change which
 * would need a full stop fails the build. docs/formats.md has the rules. Only a release renews the
 * file, with {@code edge/cli/freeze-schema}.
 */
final class SchemaTest {
  private static final Path RELEASED = Path.of("src/test/resources/released-schema.json");
  private static final Set<Class<?>> DECLARATIONS =
      Set.of(Protocol.class, StoredFormat.class, Codec.class, Setting.class);

  private final Map<String, Class<?>> messages = new HashMap<>();
  private final Map<String, Class<?>> stored = new HashMap<>();
  private final Map<String, Class<?>> positional = new HashMap<>();

  @Test
  void thisBuildCanRunBesideTheLastRelease() throws Exception {
    Schema current = current();
    JsonMapper json = JsonMapper.shared();
    if (Boolean.getBoolean("skerry.freeze")) {
      Files.writeString(
          RELEASED, json.writerWithDefaultPrettyPrinter().writeValueAsString(current) + "\n");
    }
    Schema released = json.readValue(RELEASED, Schema.class);
    assertThat(released.stored()).containsKey("skerry-manifest 2");
    assertThat(Compatibility.breaks(released, current)).isEmpty();
    assertThat(Levels.OF_THIS_RELEASE.oldest()).isLessThanOrEqualTo(released.level());
  }

  /** Without field numbers, a reader cannot tell that a field is missing. */
  @Test
  void recordsCodedByPositionGainNoFields() throws Exception {
    var _ = current();
    assertThat(Schema.of(0, Map.of(), positional).types())
        .isNotEmpty()
        .allSatisfy((name, shape) -> assertThat(shape.gained()).as(name).isEmpty());
  }

  /** Formats and protocols are constants, so the static fields of the product name them all. */
  private Schema current() throws IllegalAccessException {
    for (JavaClass type :
        new ClassFileImporter()
            .withImportOption(new ImportOption.DoNotIncludeTests())
            .importPackages("io.skerry")) {
      for (JavaField field : type.getFields()) {
        if (field.getModifiers().contains(JavaModifier.STATIC)
            && field.getAllInvolvedRawTypes().stream()
                .anyMatch(part -> DECLARATIONS.stream().anyMatch(part::isAssignableTo))) {
          Field constant = field.reflect();
          constant.setAccessible(true);
          add(constant.get(null));
        }
      }
    }
    return Schema.of(Levels.OF_THIS_RELEASE.newest(), messages, stored);
  }

  private void add(Object declaration) {
    switch (declaration) {
      case Iterable<?> several -> several.forEach(this::add);
      case Protocol<?> protocol -> put(messages, "protocol " + protocol.id(), protocol.codec());
      case StoredFormat<?> format ->
          put(
              format.name().equals("skerry-wire") ? messages : stored,
              format.name() + " " + format.version(),
              format.codec());
      case Setting<?> setting -> put(stored, "setting " + setting.name(), setting.codec());
      default -> {
        // Of the values coded by themselves, those of queries and connections are only sent. The
        // rest are kept.
        Codec<?> codec = (Codec<?>) declaration;
        boolean sent = codec.type().getName().matches("io\\.skerry\\.(query|runtime\\.net)\\..*");
        put(sent ? messages : stored, codec.type().getSimpleName(), codec);
      }
    }
  }

  private void put(Map<String, Class<?>> roots, String name, Codec<?> codec) {
    if (codec instanceof PositionalCodec) {
      positional.put(name, codec.type());
    }
    assertThat(roots.put(name, codec.type()))
        .as("another type for %s", name)
        .isIn(null, codec.type());
  }
}
