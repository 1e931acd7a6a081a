package io.skerry.storage;

import static org.assertj.core.api.Assertions.assertThat;

import io.skerry.rows.BatchBuilder;
import io.skerry.storage.services.StorageSettings;
import java.time.Duration;
import java.util.Map;
import java.util.Set;
import java.util.TreeSet;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A part whose keys, packed or not, spell out to many pages. */
class PackedPartTest {
  private static final int DEVICES = 4000;
  private static final String PADDING = "x".repeat(1000);

  private final Rig rig =
      new Rig(
          1,
          1,
          StorageSettings.tiny().withWriteBufferBytes(4 << 20).withFlushAge(Duration.ofHours(1)));
  private final Set<String> written = new TreeSet<>();
  private boolean packs = true;

  @ParameterizedTest
  @ValueSource(booleans = {true, false})
  void itsKeysAreLoggedInManyTurnsSoThatHeartbeatsPassAndNoneHoldsThemAll(boolean packed) {
    packs = packed;
    send(1, DEVICES);
    // The bytes on their way to the log after the last event, their largest rise, and all rises.
    long[] bytes = new long[3];
    rig.await(
        "an acknowledgement",
        () -> {
          long rise = rig.memory("s1").inFlightBytes() - bytes[0];
          bytes[0] += rise;
          bytes[1] = Math.max(bytes[1], rise);
          bytes[2] += Math.max(0, rise);
          return rig.sender.acknowledged(0) == 1;
        });

    assertThat(bytes[1]).isPositive().isLessThan(bytes[2] / 4);
    assertThat(Devices.shownBy(rig, "s1")).isEqualTo(written);
  }

  @Test
  void itsOwnDefinitionsOnTheirWayToTheLogDoNotTurnItAway() {
    send(1, DEVICES);
    rig.await("the first keys", () -> rig.memory("s1").inFlightBytes() > 0);
    rig.memory("s1").addInFlight(1 << 30);
    rig.await("an acknowledgement", () -> rig.sender.acknowledged(0) == 1);

    rig.memory("s1").addInFlight(-(1 << 30));
    assertThat(Devices.shownBy(rig, "s1")).isEqualTo(written);
  }

  @ParameterizedTest
  @ValueSource(ints = {0, 1, 2, 3, 4, 5, 6, 7, 8, 9, 10, 11})
  void aFlushOrAMoveBetweenItsStepsLosesNothing(int seed) {
    packs = seed < 6;
    send(1, DEVICES);
    send(2, 3);
    rig.await(
        "the first keys", () -> rig.memory("s1").inFlightBytes() > 2000L * (1 + seed % 6 / 2));
    if (seed % 2 == 0) {
      rig.askToFlush(0);
    } else {
      rig.move(0, "s2");
    }
    rig.await("both acknowledgements", () -> rig.sender.acknowledged(0) == 2);

    assertThat(Devices.shownBy(rig, rig.owner(0))).isEqualTo(written);
    rig.host(rig.owner(0)).losePower();
    rig.lead("s3", 0);
    assertThat(Devices.shownBy(rig, "s3")).isEqualTo(written);
  }

  private void send(long nanos, int devices) {
    var batch = new BatchBuilder();
    for (int device = 0; device < devices; device++) {
      batch.point("kwh", Map.of("device", "" + device, "pad", PADDING), nanos, device);
      written.add(Devices.point(device, nanos));
    }
    rig.host("g1")
        .post(
            () -> {
              if (packs) {
                rig.sender.packKeys();
              }
              rig.sender.write(0, batch.build());
            });
  }
}
