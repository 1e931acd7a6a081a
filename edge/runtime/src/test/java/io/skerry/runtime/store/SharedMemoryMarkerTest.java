package io.skerry.runtime.store;

import static org.assertj.core.api.Assertions.assertThat;

import io.skerry.base.bytes.Slice;
import io.skerry.base.env.Marker;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.condition.EnabledOnOs;
import org.junit.jupiter.api.condition.OS;
import org.junit.jupiter.api.io.TempDir;

@EnabledOnOs(OS.LINUX)
class SharedMemoryMarkerTest {
  @TempDir Path directory;

  @AfterEach
  void remove() throws IOException {
    Files.deleteIfExists(SharedMemoryMarker.pathOf(directory));
  }

  @Test
  void whatAProcessThatHasEndedLeftIsInherited() throws IOException {
    Files.write(SharedMemoryMarker.pathOf(directory), new byte[] {7, 8});

    assertThat(new LocalDisk(directory).takeMarker().content().toArray()).startsWith(7, 8, 0);
    assertThat(Files.readAllBytes(SharedMemoryMarker.pathOf(directory))).startsWith(7, 8, 0);
  }

  @Test
  void oneThatStillRunsLeavesNothingAndWritesNowhere() throws IOException {
    Marker paused = new LocalDisk(directory).takeMarker();
    paused.write(Slice.of(new byte[] {1}));
    Marker twin = new LocalDisk(directory).takeMarker();
    assertThat(twin.content().toArray()).containsOnly(0);
    twin.write(Slice.of(new byte[] {2}));
    paused.write(Slice.of(new byte[] {3}));

    assertThat(Files.readAllBytes(SharedMemoryMarker.pathOf(directory))).startsWith(2);
  }

  @Test
  void aLinkIsNeitherFollowedNorWrittenThrough() throws IOException {
    Path other = Files.write(directory.resolve("other"), new byte[] {7});
    Files.createSymbolicLink(SharedMemoryMarker.pathOf(directory), other);
    Marker marker = new LocalDisk(directory).takeMarker();
    assertThat(marker.content().toArray()).containsOnly(0);
    marker.write(Slice.of(new byte[] {1}));

    assertThat(other).hasBinaryContent(new byte[] {7});
  }
}
