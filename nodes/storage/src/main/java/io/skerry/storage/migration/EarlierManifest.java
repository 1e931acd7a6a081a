package io.skerry.storage.migration;

import io.skerry.base.bytes.Slice;
import io.skerry.base.codec.StoredFormat;
import io.skerry.lsm.FileInfo;
import io.skerry.lsm.migration.OldFileInfo;
import io.skerry.storage.manifest.Mark;
import java.util.List;
import java.util.Optional;

/** A manifest of version 1 or 2, as releases up to 0.3.0 wrote it. */
public record EarlierManifest(int region, long sequence, List<FileInfo> files, List<Mark> marks) {
  private static final StoredFormat<Version2> FORMAT_2 =
      StoredFormat.of("skerry-manifest", 2, Version2.class);
  private static final StoredFormat<Version1> FORMAT_1 =
      StoredFormat.of("skerry-manifest", 1, Version1.class);

  record Version1(int region, long sequence, List<OldFileInfo> files, List<Mark> marks) {}

  record Version2(int region, long sequence, List<File2> files, List<Mark> marks) {}

  record File2(
      String name,
      long bytes,
      int indexBytes,
      int indexChecksum,
      long points,
      long series,
      int part,
      boolean provisional,
      long medianNanos,
      List<FileInfo.Span> spans) {
    FileInfo upgrade() {
      return new FileInfo(
          name,
          bytes,
          indexBytes,
          indexChecksum,
          points,
          series,
          part,
          provisional,
          medianNanos,
          spans);
    }
  }

  /** Empty unless the bytes are of version 1 or 2. */
  public static Optional<EarlierManifest> decode(Slice bytes) {
    if (FORMAT_1.isNamedBy(bytes)) {
      Version1 first = FORMAT_1.decode(bytes);
      List<FileInfo> files = first.files.stream().map(OldFileInfo::upgrade).toList();
      return Optional.of(new EarlierManifest(first.region, first.sequence, files, first.marks));
    } else if (FORMAT_2.isNamedBy(bytes)) {
      Version2 second = FORMAT_2.decode(bytes);
      List<FileInfo> files = second.files.stream().map(File2::upgrade).toList();
      return Optional.of(new EarlierManifest(second.region, second.sequence, files, second.marks));
    }
    return Optional.empty();
  }
}
