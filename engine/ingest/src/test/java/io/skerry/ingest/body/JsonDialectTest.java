package io.skerry.ingest.body;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;
import tools.jackson.core.JsonParser;

/** A name that Jackson's table has kept comes back as the same object. */
class JsonDialectTest {
  @Test
  void noNameOutlivesItsRequest() {
    assertThat(nameIn(new JsonDialect(), "site")).isNotSameAs(nameIn(new JsonDialect(), "site"));
  }

  @Test
  void linesShareNamesOnlyWhileThoseAreFewToCopy() {
    var request = new JsonDialect();
    String first = nameIn(request, "site");
    assertThat(nameIn(request, "site")).isSameAs(first);

    assertThat(nameIn(request, "x".repeat(49_000))).hasSize(49_000);
    assertThat(nameIn(request, "site")).isEqualTo(first).isNotSameAs(first);
  }

  private static String nameIn(JsonDialect dialect, String name) {
    byte[] text = ("{\"" + name + "\":1}").getBytes(UTF_8);
    try (JsonParser json = dialect.open(text, 0, text.length)) {
      json.nextToken();
      return json.nextName();
    }
  }
}
