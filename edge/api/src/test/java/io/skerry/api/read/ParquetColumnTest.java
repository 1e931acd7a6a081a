package io.skerry.api.read;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import io.skerry.base.bytes.Slice;
import java.util.Arrays;
import org.apache.parquet.schema.MessageTypeParser;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class ParquetColumnTest {
  @ParameterizedTest
  @ValueSource(strings = {"a", "€", "a😀", "\u007f"})
  void statisticsBoundALongTextWithoutKeepingIt(String piece) {
    var schema = MessageTypeParser.parseMessageType("message m { optional binary t (STRING); }");
    var texts = new ParquetColumn.Values(schema.getColumns().getFirst());
    var names = new ParquetColumn.Names(schema.getColumns().getFirst());
    byte[] text = piece.repeat(10_000).getBytes(UTF_8);

    texts.addText(0, Slice.of(text));
    names.name(Slice.of(text));

    for (ParquetColumn column : new ParquetColumn[] {texts, names}) {
      assertThat(column.statistics.isSmallerThan(300)).isTrue();
      assertThat(Arrays.compareUnsigned(column.statistics.getMinBytes(), text)).isNegative();
      assertThat(Arrays.compareUnsigned(column.statistics.getMaxBytes(), text)).isPositive();
    }
  }
}
