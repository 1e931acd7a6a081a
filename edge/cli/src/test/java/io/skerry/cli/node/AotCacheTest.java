package io.skerry.cli.node;

import static org.assertj.core.api.Assertions.assertThat;

import io.skerry.base.cluster.Role;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.attribute.FileTime;
import java.util.List;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class AotCacheTest {
  @ParameterizedTest
  @ValueSource(strings = {"skerry.jar", "lib/a.jar", "the cache"})
  void aCacheIsNotUsedOnceAFileHasChanged(String which, @TempDir Path home) throws IOException {
    Path jar = Files.writeString(home.resolve("skerry.jar"), "old");
    Files.writeString(Files.createDirectory(home.resolve("lib")).resolve("a.jar"), "old");
    assertThat(new AotCache(jar).options(Role.LOG)).isEmpty();

    Files.createDirectory(home.resolve("aot"));
    new AotCache(jar).install(Role.LOG, Files.writeString(home.resolve("made"), "old"), List.of());
    String option = new AotCache(jar).options(Role.LOG).getFirst();
    Path cache = Path.of(option.substring("-XX:AOTCache=".length()));
    assertThat(cache).hasContent("old");
    assertThat(new AotCache(jar).options(Role.LOG)).contains("-XX:-AOTAdapterCaching");
    assertThat(new AotCache(jar).options(Role.GATEWAY)).isEmpty();

    Path changed = which.equals("the cache") ? cache : home.resolve(which);
    FileTime time = Files.getLastModifiedTime(changed);
    Files.setLastModifiedTime(Files.writeString(changed, "new"), time);
    assertThat(new AotCache(jar).options(Role.LOG)).isEmpty();
  }
}
