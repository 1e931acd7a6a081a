package io.skerry.cli.options;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.skerry.cli.node.ControllerOptions;
import io.skerry.cli.node.GatewayOptions;
import io.skerry.cli.node.LogOptions;
import io.skerry.cli.node.StorageOptions;
import java.nio.charset.Charset;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import picocli.CommandLine;

class SettingsTest {
  @TempDir Path directory;

  private List<String> resolve(String file, Map<String, String> environment, String flag)
      throws Exception {
    StorageOptions options = new StorageOptions();
    CommandLine root = new CommandLine(CommandLine.Model.CommandSpec.create());
    CommandLine storage = new CommandLine(options);
    Settings.registerTypes(root.addSubcommand("storage", storage));
    Path config = Files.writeString(directory.resolve("conf"), file);
    storage.setDefaultValueProvider(
        Settings.load(root, environment, List.of("--config=" + config)));
    root.parseArgs("storage", flag);
    return Settings.asFlags(options);
  }

  @Test
  void flagsWinOverTheEnvironmentAndThatOverTheFile() throws Exception {
    assertThat(
            resolve(
                "\uFEFFwrite-buffer = 1MiB\r\ncache = 1MiB\r\n# note\r\nflush-age = 36h \r\n",
                Map.of("SKERRY_WRITE_BUFFER", "2MiB", "SKERRY_CACHE", "2MiB"),
                "--write-buffer=3MiB"))
        .containsSequence("--write-buffer", "3MiB")
        .containsSequence("--cache", "2MiB")
        .containsSequence("--flush-age", "36h");
  }

  @Test
  void commentsAndQuotesAreNotPartOfAValue() throws Exception {
    Path config =
        Files.writeString(
            directory.resolve("conf"),
            """
            a = site  # a comment
            ; another
            b="x # y"\t; why
            c: C:\\new\\table
            d  /data/#1
            e = # nothing
            """);
    assertThat(ConfigFile.read(config, _ -> true))
        .isEqualTo(
            Map.of("a", "site", "b", "x # y", "c", "C:\\new\\table", "d", "/data/#1", "e", ""));
    assertThatThrownBy(() -> resolve("\ncache = \"1MiB", Map.of(), ""))
        .hasMessageContaining("conf, line 2");
  }

  @Test
  void aFileThatIsNotUtf8IsNamed() throws Exception {
    for (String charset : List.of("ISO-8859-1", "UTF-16", "UTF-16LE")) {
      String text = charset.endsWith("LE") ? "cache = 1MiB" : "# Sør\ncache = 1MiB";
      Path file = Files.write(directory.resolve(charset), text.getBytes(Charset.forName(charset)));
      assertThatThrownBy(() -> TextFile.read(file)).hasMessageContaining(file + " is not UTF-8");
    }
  }

  @Test
  void theAddressOfAServiceNamedSkerryIsNoPort() throws Exception {
    var root = new CommandLine(CommandLine.Model.CommandSpec.create());
    assertThat(
            Settings.load(root, Map.of("SKERRY_PORT", "tcp://10.0.0.1:9400"), List.of())
                .environment())
        .isEmpty();
    assertThat(Settings.load(root, Map.of("SKERRY_PORT", "9400"), List.of()).environment())
        .hasSize(1);
  }

  @Test
  void aMistypedKeyIsNamed() {
    assertThatThrownBy(() -> resolve("write-bufer = 1MiB", Map.of(), ""))
        .hasMessageContaining("'write-bufer'");
  }

  @Test
  void readsSizesAndTimesAsPeopleWriteThem() {
    assertThat(Map.of("64MiB", 64L << 20, "512m", 512L << 20, "1.5GB", 1_500_000_000L, "7", 7L))
        .allSatisfy(
            (text, bytes) -> {
              assertThat(ByteSize.parse(text).bytes()).isEqualTo(bytes);
              assertThat(ByteSize.parse(new ByteSize(bytes).toString()).bytes()).isEqualTo(bytes);
            });
    assertThat(TimeSpan.parse("1h30m250ms").duration()).isEqualTo(Duration.parse("PT1H30M0.25S"));
    assertThat(HostPort.parse("[::1]:80")).isEqualTo(new HostPort("::1", 80));
    for (String bad : List.of("", "0", "-1m", "1x", "99999999999999TiB", "9999y")) {
      assertThatThrownBy(() -> ByteSize.parse(bad)).hasMessageContaining("not a size");
      assertThatThrownBy(() -> TimeSpan.parse(bad)).hasMessageContaining("not a time");
    }
  }

  private static List<String> parsed(Object options, List<String> flags) {
    Settings.registerTypes(new CommandLine(options)).parseArgs(flags.toArray(String[]::new));
    return Settings.asFlags(options);
  }

  @Test
  void zeroTurnsOffAWaitOrACache() {
    for (String zero : List.of("0", "0s", "0ms", "0h0m0s")) {
      List<String> passedOn = parsed(new GatewayOptions(), List.of("--stop-delay", zero));
      assertThat(parsed(new GatewayOptions(), passedOn)).containsSequence("--stop-delay", "0s");
    }
    assertThat(parsed(new ControllerOptions(), List.of("--move-cooldown=0"))).contains("0s");
    assertThat(parsed(new LogOptions(), List.of("--sync-interval=0"))).contains("0s");
    assertThat(parsed(new StorageOptions(), List.of("--cache=0"))).contains("0TiB");
    assertThatThrownBy(() -> parsed(new GatewayOptions(), List.of("--stop-delay", "")))
        .hasMessageContaining("not a time such as");
    assertThatThrownBy(() -> parsed(new ControllerOptions(), List.of("--failure-timeout=0s")))
        .hasMessageContaining("above zero");
    assertThatThrownBy(() -> parsed(new LogOptions(), List.of("--disk-reserve=0")))
        .hasMessageContaining("above zero");
  }
}
