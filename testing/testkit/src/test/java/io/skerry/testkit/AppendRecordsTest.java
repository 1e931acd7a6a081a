package io.skerry.testkit;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.skerry.base.bytes.ByteWriter;
import io.skerry.base.bytes.MalformedException;
import io.skerry.base.bytes.Slice;
import io.skerry.logclient.AppendRecords;
import java.util.ArrayList;
import java.util.List;
import java.util.Random;
import org.junit.jupiter.api.Test;

class AppendRecordsTest {
  private record Append(int region, long epoch, long sequence, Slice entry) {}

  @Test
  void headsOfEveryLengthReadBack() {
    var random = new Random(1);
    var out = new ByteWriter();
    List<Append> written = new ArrayList<>();
    for (int count = 0; count < 20_000; count++) {
      byte[] entry = new byte[(int) anyOf(random, 9)];
      random.nextBytes(entry);
      int bits = random.nextBoolean() ? 21 : 63;
      var append =
          new Append(
              (int) anyOf(random, 31), anyOf(random, bits), anyOf(random, bits), Slice.of(entry));
      AppendRecords.write(out, append.region, append.epoch, append.sequence, append.entry);
      written.add(append);
    }
    List<Append> read = new ArrayList<>();
    var cursor = new AppendRecords();
    for (cursor.reset(out.slice()); cursor.next(); ) {
      read.add(new Append(cursor.region(), cursor.epoch(), cursor.sequence(), cursor.entry()));
    }
    assertThat(read).isEqualTo(written);
  }

  @Test
  void aRecordThatIsCutShortAnywhereIsRefused() {
    var out = new ByteWriter();
    AppendRecords.write(out, 300, 2, 70_000, Slice.of(new byte[20]));
    var cursor = new AppendRecords();
    for (int length = 1; length < out.size(); length++) {
      cursor.reset(new Slice(out.array(), 0, length));
      assertThatThrownBy(cursor::next).isInstanceOf(MalformedException.class);
    }
  }

  private static long anyOf(Random random, int mostBits) {
    return random.nextLong() >>> (Long.SIZE - random.nextInt(1, mostBits + 1));
  }
}
