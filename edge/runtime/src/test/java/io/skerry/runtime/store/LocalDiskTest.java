package io.skerry.runtime.store;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.skerry.base.env.DiskFile;
import java.io.EOFException;
import java.io.IOException;
import java.nio.channels.NonWritableChannelException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Arrays;
import java.util.Random;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class LocalDiskTest {
  @Test
  void aReadOnlyFileIsNotOpenedForWriting(@TempDir Path directory) throws IOException {
    Files.write(directory.resolve("file"), new byte[3]);

    try (DiskFile file = new LocalDisk(directory, _ -> true).open("file")) {
      file.sync();
      assertThat(file.size()).isEqualTo(3);
      assertThatThrownBy(() -> file.truncate(0)).isInstanceOf(NonWritableChannelException.class);
    }
  }

  @Test
  void aDiscardedFileIsFreedInStepsUnlessItHasAnotherName(@TempDir Path directory)
      throws IOException {
    int size = 9_000_001;
    Files.write(directory.resolve("small"), new byte[3]);
    Files.write(directory.resolve("large"), new byte[size]);
    Files.write(directory.resolve("kept"), new byte[size]);
    LocalDisk disk = new LocalDisk(directory);

    Files.createSymbolicLink(directory.resolve("symbolic"), directory.resolve("kept"));
    disk.discard("symbolic");
    Files.createLink(directory.resolve("linked"), directory.resolve("kept"));
    disk.discard("linked");
    disk.discard("small");
    disk.discard("missing");
    try (DiskFile large = disk.open("large")) {
      disk.discard("large");
      assertThat(large.size()).isLessThan(size / 4);
    }

    assertThat(disk.list()).containsExactly("kept");
    assertThat(directory.resolve("kept")).hasSize(size);
  }

  @Test
  void anUncachedFileGivesAnyRangeOfWhatWasWritten(@TempDir Path directory) throws IOException {
    Random random = new Random(1);
    byte[] content = new byte[1_000_003];
    random.nextBytes(content);
    LocalDisk disk = new LocalDisk(directory);
    try (DiskFile file = disk.open("file")) {
      file.write(0, content, 0, content.length);
    }
    try (DiskFile file = disk.openUncached("file")) {
      for (int read = 0; read < 200; read++) {
        int from = random.nextInt(content.length);
        int length = Math.min(content.length - from, random.nextInt(2 << random.nextInt(20)));
        byte[] bytes = new byte[length + 1];
        file.read(from, bytes, 1, length);
        assertThat(Arrays.mismatch(bytes, 1, length + 1, content, from, from + length))
            .isEqualTo(-1);
      }
      assertThatThrownBy(() -> file.read(content.length - 1, new byte[2], 0, 2))
          .isInstanceOf(EOFException.class);
      assertThatThrownBy(() -> file.read(2L * content.length, new byte[1], 0, 1))
          .isInstanceOf(EOFException.class);
    }
  }
}
