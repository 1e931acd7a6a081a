package io.skerry.lsm.buffer;

import static org.assertj.core.api.Assertions.assertThat;

import io.skerry.rows.Rows;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class RowLogTest {
  @Test
  void stepsOverRowsOfAnyLengthWithLittlePadding() {
    byte[] values = new byte[Rows.MAX_VALUES_BYTES];
    IntStream nearPowersOfTwo =
        IntStream.rangeClosed(12, 18)
            .flatMap(bits -> IntStream.rangeClosed(-1, 1).map(step -> (1 << bits) + step));
    IntStream.concat(IntStream.range(1, 3000), nearPowersOfTwo)
        .filter(length -> length <= values.length)
        .forEach(
            length -> {
              RowLog log = new RowLog();
              int stream = RowLog.STREAMS_MAX - 1;
              int address = log.append(stream, RowLog.NO_ROW, true, 7, values, 0, length);
              byte[] page = log.pages()[RowLog.page(address)];
              int rowBytes = RowLog.rowBytes(page, RowLog.offset(address));

              assertThat(rowBytes - RowLog.HEADER_BYTES).isBetween(length, length + length / 32);
              assertThat(address + rowBytes).isEqualTo(log.limit());
              assertThat(RowLog.stream(page, RowLog.offset(address))).isEqualTo(stream);
            });
  }
}
