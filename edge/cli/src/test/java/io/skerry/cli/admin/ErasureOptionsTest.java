package io.skerry.cli.admin;

import static org.assertj.core.api.Assertions.assertThat;

import io.skerry.series.Matcher;
import io.skerry.series.retention.AuditLine;
import io.skerry.series.retention.Deletes;
import io.skerry.series.retention.Deletion;
import io.skerry.series.retention.Selector;
import java.util.List;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;
import tools.jackson.databind.node.JsonNodeFactory;

class ErasureOptionsTest {
  @Test
  void everyUndoneDeleteIsPrintedWithItsBounds() {
    var minute =
        new Deletion(List.of(Selector.of(List.of(Matcher.metric("m")))), 0, 59_000_000_000L);
    List<AuditLine> lines =
        LongStream.rangeClosed(1, 25)
            .mapToObj(id -> new Deletes.Delete(id, id, id, minute, Deletes.Reach.EVERYWHERE))
            .map(delete -> AuditLine.ofDelete(delete, "", "salt"))
            .toList();
    var result = ErasureOptions.result(JsonNodeFactory.instance.objectNode(), "", List.of(), lines);
    assertThat(result.text().lines())
        .filteredOn(line -> line.endsWith("from 1970-01-01T00:00:00Z through 1970-01-01T00:00:59Z"))
        .hasSize(25);
  }
}
