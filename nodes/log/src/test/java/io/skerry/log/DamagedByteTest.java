package io.skerry.log;

import static org.assertj.core.api.Assertions.assertThat;

import io.skerry.base.bytes.Slice;
import io.skerry.base.cluster.NodeContext;
import io.skerry.base.env.Disk;
import io.skerry.log.store.LogSettings;
import io.skerry.log.store.UnflushedEntries;
import io.skerry.testkit.SimDisk;
import io.skerry.testkit.SimHost;
import java.io.IOException;
import java.time.Duration;
import java.util.Arrays;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.ObjIntConsumer;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Damages each byte of a log node's disk in turn, and reads what a forced recovery would keep. */
class DamagedByteTest {
  private static final int PADDING = 10;

  /** A record's region, epoch, sequence and length. */
  private static final int HEAD_BYTES = 4;

  private final LogCluster cluster = new LogCluster(1, 2, 1, LogSettings.tiny());
  private final Client client = new Client(cluster, new History(cluster.world), "s1");
  private final Set<Slice> written = new HashSet<>();

  /** After a start with no leader, the last entries are in the index file's image. */
  @ParameterizedTest
  @ValueSource(booleans = {true, false})
  void itCostsOnlyTheEntryThatItIsIn(boolean startedAlone) throws IOException {
    cluster.awaitReady();
    write(2);
    cluster.ids().forEach(cluster::restart);
    write(2);
    SimHost host = cluster.host(cluster.leader(0));
    while (host.disk().fileNames().stream().noneMatch(name -> name.startsWith("copy-"))) {
      write(4);
    }
    write(2);
    cluster.world.runFor(LogCluster.MOMENT);
    cluster.ids().forEach(id -> cluster.host(id).losePower());
    if (startedAlone) {
      cluster.start(host.info().id());
      cluster.world.runFor(Duration.ofSeconds(1));
      host.losePower();
    }
    SimDisk.Image sound = host.disk().image();
    Disk disk = host.start(NodeContext::disk);

    for (Map.Entry<String, byte[]> file : sound.files().entrySet()) {
      for (int offset = 0; offset < file.getValue().length; offset++) {
        byte[] damaged = file.getValue().clone();
        damaged[offset] ^= (byte) (1 << (offset % 8));
        Map<String, byte[]> files = new HashMap<>(sound.files());
        files.put(file.getKey(), damaged);
        host.disk().restore(new SimDisk.Image(files));

        int at = offset;
        assertThat(lostOn(disk))
            .as("%s at %d", file.getKey(), at)
            .allMatch(entry -> holds(entry, file.getValue(), at));
      }
    }
  }

  @ParameterizedTest
  @ValueSource(ints = {16, 64, 512})
  void aRunOfZerosCostsOnlyTheEntriesThatItTouches(int length) throws IOException {
    damageTheJournal(
        (journal, offset) ->
            Arrays.fill(journal, offset, Math.min(journal.length, offset + length), (byte) 0));
  }

  /** Among those bytes are the later claims. */
  @Test
  void aSecondDamagedByteCostsOnlyItsEntryToo() throws IOException {
    Slice first = History.entry(0, 1, 1, PADDING);
    damageTheJournal(
        (journal, offset) -> {
          int inFirst =
              IntStream.range(0, journal.length)
                  .filter(at -> holds(first, journal, at))
                  .findFirst()
                  .orElseThrow();
          journal[inFirst] ^= 1;
          journal[offset] ^= 2;
        });
  }

  /** At each offset in turn, of a journal in which both regions change their owner. */
  private void damageTheJournal(ObjIntConsumer<byte[]> damage) throws IOException {
    cluster.awaitReady();
    write(3);
    write(2);
    cluster.world.runFor(LogCluster.MOMENT);
    SimHost host = cluster.host(cluster.leader(0));
    cluster.ids().forEach(id -> cluster.host(id).losePower());
    Map<String, byte[]> files = new HashMap<>(host.disk().image().files());
    String name =
        files.keySet().stream().filter(it -> it.startsWith("journal-")).findAny().orElseThrow();
    byte[] sound = files.get(name);
    Disk disk = host.start(NodeContext::disk);

    for (int offset = 0; offset < sound.length; offset++) {
      byte[] damaged = sound.clone();
      damage.accept(damaged, offset);
      int[] changed =
          IntStream.range(0, sound.length).filter(at -> sound[at] != damaged[at]).toArray();
      files.put(name, damaged);
      host.disk().restore(new SimDisk.Image(files));

      assertThat(lostOn(disk))
          .as("at %d", offset)
          .allMatch(entry -> Arrays.stream(changed).anyMatch(at -> holds(entry, sound, at)));
    }
  }

  private void write(int rounds) {
    List<Client.Lease> leases = List.of(client.claim(0), client.claim(1));
    for (int round = 0; round < rounds; round++) {
      for (Client.Lease lease : leases) {
        lease.flushesWhenAsked = false;
        for (int append = 0; append < 2; append++) {
          lease.append(PADDING);
          written.add(History.entry(lease.region, lease.writer.epoch(), lease.appended, PADDING));
        }
      }
      cluster.await("the commits", () -> leases.stream().allMatch(Client.Lease::settled));
    }
  }

  private Set<Slice> lostOn(Disk disk) throws IOException {
    Set<Slice> lost = new HashSet<>(written);
    for (UnflushedEntries region : UnflushedEntries.load(disk, cluster.world.cluster())) {
      region.forEach(
          (entry, _) -> assertThat(lost.remove(entry)).as("written, and read once").isTrue());
    }
    return lost;
  }

  private static boolean holds(Slice entry, byte[] file, int offset) {
    return IntStream.rangeClosed(offset - entry.length() + 1, offset + HEAD_BYTES)
        .filter(start -> start >= 0 && start + entry.length() <= file.length)
        .anyMatch(start -> new Slice(file, start, entry.length()).equals(entry));
  }
}
