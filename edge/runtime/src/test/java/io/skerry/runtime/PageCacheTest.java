package io.skerry.runtime;

import static org.assertj.core.api.Assertions.assertThat;
import static org.junit.jupiter.api.Assumptions.assumeTrue;

import io.skerry.base.bytes.Slice;
import io.skerry.base.env.Disk;
import io.skerry.base.env.DiskFile;
import io.skerry.runtime.store.LocalDisk;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Arrays;
import java.util.Random;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class PageCacheTest {
  private final Random random = new Random(1);
  private final byte[] content = new byte[300_001];
  private Path directory;
  private Disk disk;
  private Disk.Impatient calls;

  @BeforeEach
  void writeFile(@TempDir Path temporary) throws IOException {
    directory = temporary;
    assumeTrue(PageCache.serves(Files.getFileStore(directory)) && hasCachestat());
    random.nextBytes(content);
    disk = new LocalDisk(directory);
    calls = disk.newImpatient();
    try (DiskFile file = disk.open("file")) {
      file.write(0, content, 0, content.length);
    }
  }

  private static boolean hasCachestat() {
    int[] version =
        Arrays.stream(System.getProperty("os.version").split("\\D+", 3), 0, 2)
            .mapToInt(Integer::parseInt)
            .toArray();
    return Arrays.compare(version, new int[] {6, 5}) >= 0;
  }

  @Test
  void readsAnyRangeOfAFileJustWritten() {
    for (int round = 0; round < 500; round++) {
      int from = round == 0 ? 0 : random.nextInt(content.length);
      int length = round % 5 == 0 ? content.length - from : random.nextInt(content.length - from);
      byte[] read = new byte[length + 2];
      byte[] expected = read.clone();
      System.arraycopy(content, from, expected, 1, length);

      assertThat(calls.readFromMemory("file", from, new Slice(read, 1, length))).isTrue();
      assertThat(read).isEqualTo(expected);
    }
  }

  @Test
  void findsNothingPastTheEndOrInADeletedFile() throws IOException {
    assertThat(calls.readFromMemory("file", content.length - 5, Slice.of(new byte[6]))).isFalse();
    disk.delete("file");
    assertThat(calls.readFromMemory("file", 0, Slice.of(new byte[6]))).isFalse();
    assertThat(disk.list()).isEmpty();
  }

  @Test
  void leavesPagesThatAreNotInMemoryToAnOrdinaryRead() throws IOException {
    Slice page = Slice.of(new byte[4096]);
    try (DiskFile file = disk.open("sparse")) {
      file.write(64 << 20, content, 0, 1);
      assertThat(calls.readFromMemory("sparse", 0, page)).isFalse();
      assertThat(calls.readFromMemory("sparse", 0, page)).as("none was asked for").isFalse();
      file.read(0, page.array(), 0, page.length());
      assertThat(calls.readFromMemory("sparse", 0, page)).isTrue();
    }
  }

  @Test
  void doesNotWaitForAPipe() throws Exception {
    new ProcessBuilder("mkfifo", directory.resolve("pipe").toString()).start().waitFor();
    assertThat(disk.list()).contains("pipe");
    assertThat(calls.readFromMemory("pipe", 0, Slice.of(new byte[6]))).isFalse();
  }
}
