package io.skerry.api.write;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import io.skerry.base.bytes.Slice;
import io.skerry.ingest.WriteParser;
import io.skerry.ingest.request.Parsed;
import io.skerry.ingest.request.Precision;
import io.skerry.ingest.request.RequestLabels;
import io.skerry.rows.Partitioner;
import java.util.List;
import org.junit.jupiter.api.Test;

class AnswerTest {
  private final WriteParser parser = new WriteParser(new Partitioner(1, List.of()));

  @Test
  void aWriteInDoubtIsCalledSafeToResendOnlyIfEveryLineHasATimestamp() {
    assertThat(inDoubt("m f=1 1\nm f=2")).doesNotContain("safe").contains("without a timestamp");
    assertThat(inDoubt("m f=1 1\nm f=2 2")).contains("safe to resend");
  }

  private String inDoubt(String lines) {
    Slice body = Slice.of(lines.getBytes(UTF_8));
    Parsed parsed = parser.lineProtocol(body, false, Precision.NANOSECONDS, RequestLabels.NONE, 9);
    return Answer.inDoubt(parsed.hasUntimedLines(), "no leader");
  }
}
