package io.skerry.storage.files;

import io.skerry.base.env.Loop;
import io.skerry.base.env.ObjectStore;
import io.skerry.lsm.FileInfo;
import io.skerry.lsm.Indexing;
import io.skerry.storage.manifest.FileList;
import io.skerry.storage.manifest.Manifest;
import io.skerry.storage.manifest.ObjectKeys;
import io.skerry.storage.services.Services;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.Callable;
import java.util.function.Consumer;
import java.util.stream.Stream;

/**
 * Keeps regions' {@link Volume}s and {@link FileList}s up to date with their files. A step is one
 * of a region's rewrites, so no file that it describes is replaced meanwhile.
 */
record Indexer(Services services) {
  Indexing indexing(Checkpointer region) {
    Manifest manifest = region.data().manifest();
    return services
        .files()
        .indexing(
            manifest.files(), manifest.volumes(), services.lineage().ownership(region.region()))
        .sparingNewest(services.settings().lsm().mergeFiles());
  }

  /** Starts a step, under the caller's right to rewrite, or returns false if none is due. */
  boolean start(Checkpointer region, Runnable onDone, Consumer<Exception> onFailure) {

    Manifest manifest = region.data().manifest();
    Indexing indexing = indexing(region);
    int mergeFiles = services.settings().lsm().mergeFiles();
    if (indexing.isDue()) {
      String key = region.objects().reserve(ObjectKeys.Kind.VOLUME);
      run(
          region,
          List.of(key),
          () -> manifest.with(manifest.files(), indexing.run(key), manifest.list()),
          onDone,
          onFailure);
    } else if (FileList.isDue(manifest, mergeFiles * mergeFiles / 2)
        || region.objects().lacksCopyOfList()) {
      List<String> keys =
          Stream.generate(() -> region.objects().reserve(ObjectKeys.Kind.LIST))
              .limit(FileList.COPIES)
              .toList();
      ObjectStore store = services.files().kept().keeping();
      List<FileInfo> files = manifest.files();
      run(
          region,
          keys,
          () ->
              manifest.with(
                  files,
                  manifest.volumes(),
                  Optional.of(FileList.save(store, keys, FileList.lasting(files)))),
          onDone,
          onFailure);
    } else {
      return false;
    }
    return true;
  }

  /** Publishes the volumes and the list of the manifest that a job returns. */
  private static void run(
      Checkpointer region,
      List<String> keys,
      Callable<Manifest> job,
      Runnable onDone,
      Consumer<Exception> onFailure) {
    region.upload(
        Loop.Pool.BACKGROUND,
        job,
        indexed -> {
          Set<String> used = region.closed() ? Set.of() : indexed.objects();
          keys.stream().filter(key -> !used.contains(key)).forEach(region::abandon);
          region.finishIndexing(indexed.volumes(), indexed.list());
          onDone.run();
        },
        failure -> {
          keys.forEach(region::abandon);
          onFailure.accept(failure);
        });
  }
}
