package io.skerry.ingest.body;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import io.skerry.base.bytes.Slice;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.util.zip.GZIPOutputStream;
import org.junit.jupiter.api.Test;

class GzipMemberTest {
  @Test
  void aSoleMemberNeedsNoStream() throws IOException {
    byte[] text = "m f=1 1\n".getBytes(UTF_8);
    var packed = new ByteArrayOutputStream();
    try (var gzip = new GZIPOutputStream(packed)) {
      gzip.write(text);
    }
    byte[] out = new byte[text.length];
    assertThat(GzipMember.decompress(Slice.of(packed.toByteArray()), out, out.length)).isTrue();
    assertThat(out).isEqualTo(text);
  }
}
