package io.skerry.cli.node;

import static org.assertj.core.api.Assertions.assertThat;

import io.skerry.base.cluster.Role;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.attribute.FileTime;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class AotCacheTest {
  @ParameterizedTest
  @ValueSource(strings = {"skerry.jar", "lib/a.jar"})
  void aCacheIsNotUsedOnceAJarHasChanged(String changed, @TempDir Path home) throws IOException {
    Path jar = Files.writeString(home.resolve("skerry.jar"), "old");
    Files.writeString(Files.createDirectory(home.resolve("lib")).resolve("a.jar"), "old");
    assertThat(AotCache.of(jar).options(Role.LOG)).isEmpty();

    Files.createDirectory(home.resolve("aot"));
    Path cache = Files.createFile(AotCache.of(jar).file(Role.LOG));
    assertThat(AotCache.of(jar).options(Role.LOG)).contains("-XX:AOTCache=" + cache);
    assertThat(AotCache.of(jar).options(Role.GATEWAY)).isEmpty();

    FileTime time = Files.getLastModifiedTime(home.resolve(changed));
    Files.setLastModifiedTime(Files.writeString(home.resolve(changed), "new"), time);
    assertThat(AotCache.of(jar).options(Role.LOG)).isEmpty();
  }
}
