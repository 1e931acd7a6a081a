package io.skerry.rows;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.skerry.base.bytes.ByteReader;
import io.skerry.base.bytes.ByteWriter;
import io.skerry.base.bytes.Bytes;
import io.skerry.base.bytes.MalformedException;
import io.skerry.base.bytes.Slice;
import java.util.SplittableRandom;
import org.junit.jupiter.api.Test;

class ForeignRowsTest {
  private static final int ROWS = 2000;

  private final SplittableRandom random = new SplittableRandom(1);
  private final ForeignRows rows = new ForeignRows(new Digests(0));

  @Test
  void rowsWithNumbersOfEverySizeAreWrittenAgainAsTheyCame() {
    ByteWriter sent = new ByteWriter();
    int valuesBytes = 0;
    for (int row = 0; row < ROWS; row++) {
      int length = random.nextInt(1 << random.nextInt(12));
      long step = Bytes.zigzag(random.nextLong() >> random.nextInt(64));
      int stepBytes = Math.ceilDiv(Long.SIZE - Long.numberOfLeadingZeros(step), Byte.SIZE);
      sent.writeVarInt(random.nextInt(1 << random.nextInt(31)));
      sent.writeVarInt(random.nextInt(1 << random.nextInt(31)));
      sent.writeVarInt(length << NumberedRows.STEP_BITS | stepBytes);
      sent.writeLong(step);
      sent.setSize(sent.size() - Long.BYTES + stepBytes);
      random.ints(length).forEach(sent::writeByte);
      valuesBytes += length;
    }

    ByteReader in = new ByteReader(Slice.of(sent.toArray()));
    assertThat(rows.readRows(in, ROWS, Integer.MAX_VALUE)).isEqualTo(valuesBytes);
    ByteWriter again = new ByteWriter();
    rows.write(0, ROWS, again);
    assertThat(again.slice()).isEqualTo(sent.slice());
  }

  @Test
  void aRowThatIsCutShortOrHasAnUnknownNumberIsRefused() {
    byte[] row = new byte[64];
    int end = NumberedRows.putHead(row, 0, 3, 300, 2, 1000) + 2;
    for (int length = 0; length < end; length++) {
      ByteReader in = new ByteReader(new Slice(row, 0, length));
      assertThatThrownBy(() -> rows.readRows(in, 1, 301)).isInstanceOf(MalformedException.class);
    }
    assertThatThrownBy(() -> rows.readRows(new ByteReader(Slice.of(row)), 1, 300))
        .isInstanceOf(MalformedException.class);
  }
}
