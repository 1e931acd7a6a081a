package io.skerry.lsm.file;

import static org.assertj.core.api.Assertions.assertThat;

import com.code_intelligence.jazzer.junit.FuzzTest;
import io.skerry.base.bytes.Bytes;
import io.skerry.base.bytes.MalformedException;
import io.skerry.base.bytes.Slice;
import io.skerry.lsm.buffer.Inbox;
import io.skerry.lsm.buffer.TableKeys;
import io.skerry.lsm.coding.ChunkEncoder;
import io.skerry.lsm.migration.OldFileIndexes;
import io.skerry.lsm.scan.SeriesCursors;
import io.skerry.rows.Aliases;
import io.skerry.rows.BatchBuilder;
import io.skerry.rows.Digests;
import io.skerry.rows.Keys;
import io.skerry.rows.NumberedTexts;
import io.skerry.rows.Schema;
import io.skerry.rows.Spellings;
import io.skerry.series.Matcher;
import io.skerry.series.ScanGuard;
import io.skerry.series.Selection;
import io.skerry.series.SeriesCursor;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.provider.MethodSource;

/**
 * The file reader behind its checksums, which would otherwise turn away every change. Any bytes
 * give points or a {@link MalformedException}. To fuzz: {@code JAZZER_FUZZ=1 mvn test -pl lsm -am
 * -Dtest=FileFuzzTest#anyFile}.
 */
final class FileFuzzTest {
  private static final List<Selection> SELECTIONS =
      List.of(
          Selection.of(),
          Selection.of(Matcher.equal("site", "s1")).withNeed(Selection.Need.LATEST_NUMBER),
          new Selection(
              List.of(new Matcher(Matcher.Type.REGEX, "device", ".*1")),
              500,
              2000,
              Selection.Need.ALL_POINTS));

  static Stream<byte[]> files() throws IOException {
    return Stream.of(
        file(2, 3),
        file(40, 1),
        file(3, 20),
        file(1, 300),
        Files.readAllBytes(Path.of("src/test/resources/version-3.data")));
  }

  private static byte[] file(int devices, int points) {
    Random random = new Random(devices);
    BatchBuilder batch = new BatchBuilder();
    for (int row = 0; row < devices * points; row++) {
      int device = row % devices;
      batch.row(
          Schema.of("level", "state", "mixed"),
          Keys.encode(Map.of("device", "d" + device, "site", "s" + device % 2)),
          row * 10L + random.nextInt(device + 1),
          row % 17 == 3 ? 1e6 : random.nextInt(20) / 10.0,
          row / 15,
          List.of("on", Double.NaN, 7).get(random.nextInt(3)));
    }
    NumberedTexts texts = new NumberedTexts(new Digests(0));
    Inbox inbox = new Inbox(new TableKeys(0, texts), new Spellings());
    Aliases aliases = new Aliases();
    inbox.add(aliases, aliases.number(batch.build(), texts));
    return inbox.mark().contents().toFile().content().toArray();
  }

  @MethodSource("files")
  @FuzzTest(maxDuration = "3m")
  void anyFile(byte[] file) {
    if (file != null && file.length >= 2 * Integer.BYTES) {
      isReadable(file.clone());
    }
  }

  @Test
  void randomDamageGivesPointsOrAClearError() throws IOException {
    Random random = new Random(1);
    int[] outcomes = new int[2];
    for (byte[] whole : files().toList()) {
      assertThat(isReadable(whole.clone())).isTrue();
      for (int round = 0; round < 3000; round++) {
        byte[] file = whole.clone();
        for (int flips = random.nextInt(1, 4); flips > 0; flips--) {
          file[random.nextInt(file.length)] ^= (byte) (1 << random.nextInt(8));
        }
        outcomes[isReadable(file) ? 1 : 0]++;
      }
    }
    assertThat(Math.min(outcomes[0], outcomes[1])).isGreaterThan(1000);
  }

  private static boolean isReadable(byte[] file) {
    int end = file.length - Integer.BYTES;
    int start = Math.clamp(Bytes.getInt(file, 0), Integer.BYTES, end);
    int checksum = Bytes.crc32c(file, start, end - start);
    Bytes.putInt(file, end, checksum);
    try {
      FileIndex index =
          FileIndex.decode(
              new Slice(file, start, file.length - start),
              OldFileIndexes::decodeAnyVersion,
              checksum,
              start);
      PageSource pages = page -> new Slice(file, index.pageOffset(page), index.pageLength(page));
      for (Selection selection : SELECTIONS) {
        var sources = List.of(index.source(pages), index.source(pages));
        SeriesCursor cursor = SeriesCursors.open(sources, selection, ScanGuard.NONE);
        while (cursor.next()) {
          assertThat(cursor.points().size()).isPositive();
          assertThat(cursor.key().toLabels()).isNotNull();
        }
      }
      FileMerge.Input input = new FileMerge.Input(index, pages);
      FileMerge merge =
          new FileMerge(List.of(() -> input, () -> input), 100, 20_000, ChunkEncoder.dense());
      while (!merge.isDone()) {
        merge.next(Long.MAX_VALUE).ifPresent(image -> assertThat(image.points()).isPositive());
      }
      return true;
    } catch (MalformedException _) {
      return false;
    }
  }
}
