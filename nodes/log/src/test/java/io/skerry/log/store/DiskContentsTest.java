package io.skerry.log.store;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.skerry.base.bytes.ByteWriter;
import io.skerry.base.cluster.Role;
import io.skerry.base.codec.StoredFormat;
import io.skerry.base.env.Disk;
import io.skerry.base.env.DiskFile;
import io.skerry.testkit.SimHost;
import io.skerry.testkit.SimWorld;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.time.Duration;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** What a start makes of bytes that the node did not put where they lie. */
class DiskContentsTest implements LogStore.Listener {
  private static final int TERMS = 3;

  private final SimWorld world = new SimWorld(1, SimWorld.spec(4, 1, 3));
  private final SimHost host = world.addHost(Role.LOG, "l1");
  private Disk disk;

  /** Each term goes to the journal in a batch of its own. */
  DiskContentsTest() {
    LogStore store =
        host.start(
            context -> {
              disk = context.disk();
              return new LogStore(context, LogSettings.tiny(), load(), this);
            });
    for (int term = 0; term < TERMS; term++) {
      host.post(
          () -> {
            store.open(0).markWhole();
            store.open(0).raiseTerm(store.open(0).term() + 1);
          });
      world.runFor(Duration.ofSeconds(1));
    }
  }

  @Override
  public void onRelease() {}

  @Override
  public void onDurable() {}

  private DiskContents load() {
    try {
      return DiskContents.load(disk, world.cluster(), LogSettings.tiny());
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  private byte[] bytesOf(String name) {
    return host.disk().image().files().get(name);
  }

  private void write(String name, long position, ByteWriter bytes) throws IOException {
    try (DiskFile file = disk.open(name)) {
      file.write(position, bytes.array(), 0, bytes.size());
      file.sync();
    }
  }

  private void assertAsWritten() {
    assertThat(load().topics.get(0))
        .extracting(TopicLog::term, TopicLog::whole)
        .containsExactly((long) TERMS, true);
  }

  /** A reused segment ends in what writers sent, and they can count its batches. */
  @ParameterizedTest
  @ValueSource(longs = {TERMS + 1, TERMS + 2, 0x3030303030303030L})
  void aWritersLookAlikeOfABatchIsNeitherReplayedNorTakenForDamage(long number) throws IOException {
    ByteWriter forged = new ByteWriter();
    forged.write(new byte[BatchHeader.BYTES], 0, BatchHeader.BYTES);
    JournalRecord.CODEC.write(new JournalRecord.HardState(0, 99, true), forged);
    BatchHeader.cover(forged.array(), 0, forged.size());
    BatchHeader.stamp(forged.array(), 0, forged.size(), number, 1);
    write("journal-1", bytesOf("journal-1").length, forged);
    assertAsWritten();
  }

  @ParameterizedTest
  @ValueSource(ints = {0, BatchHeader.BYTES})
  void aBadBatchBeforeTheLastIsDamage(int offset) throws IOException {
    int second = BatchHeader.BYTES + BatchHeader.at(bytesOf("journal-1"), 0, 1).length();
    ByteWriter garbage = new ByteWriter();
    garbage.writeInt(-1);
    write("journal-1", second + offset, garbage);
    assertThat(load().topics.get(0).whole()).isFalse();
  }

  @Test
  void aSegmentThatBeginsWithAnotherBatchThanTheNextIsDamage() throws IOException {
    ByteWriter batch = new ByteWriter();
    batch.write(new byte[BatchHeader.BYTES], 0, BatchHeader.BYTES);
    BatchHeader.stamp(batch.array(), 0, batch.size(), 1, 2);
    write("journal-2", 0, batch);
    assertThat(load().topics.get(0).whole()).isFalse();
  }

  @Test
  void anIndexFilesHeaderInAFileOfFloorsIsDamage() throws IOException {
    ByteWriter block = new ByteWriter();
    block.write(bytesOf("index-1"), 0, bytesOf("index-1").length);
    write("floors-0", 0, block);
    assertAsWritten();
  }

  @Test
  void aHeaderOfFloorsInAnIndexFileIsDamage() throws IOException {
    write("index-1", 0, floorsOfVersion(1));

    assertThat(load().damagedFiles).isEqualTo(1);
    assertAsWritten();

    write("index-1", bytesOf("index-1").length - Integer.BYTES, floorsOfVersion(1));
    assertThat(load().topics).isEmpty();
  }

  @Test
  void theHeaderOfAnEarlierIndexFileIsDamage() throws IOException {
    ByteWriter stale = new ByteWriter();
    stale.write(bytesOf("index-1"), 0, bytesOf("index-1").length);
    write("index-2", 0, stale);
    assertThat(load().damagedFiles).isPositive();
  }

  @Test
  void aLaterVersionOfTheRightFormatIsRefused() throws IOException {
    write("floors-0", 0, floorsOfVersion(99));
    assertThatThrownBy(this::load).hasMessageContaining("skerry-log-floors version 99");
  }

  private static ByteWriter floorsOfVersion(int version) {
    return Framed.of(
        StoredFormat.of("skerry-log-floors", version, FloorFiles.Content.class)
            .encode(new FloorFiles.Content(1, List.of())));
  }
}
