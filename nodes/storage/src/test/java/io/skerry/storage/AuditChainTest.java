package io.skerry.storage;

import static org.assertj.core.api.Assertions.assertThat;

import io.skerry.base.bytes.Slice;
import io.skerry.base.cluster.SettingsStore;
import io.skerry.series.retention.AuditChain;
import io.skerry.series.retention.AuditLine;
import io.skerry.series.retention.AuditLog;
import io.skerry.series.retention.AuditLog.Page;
import io.skerry.series.retention.Deletes;
import io.skerry.series.retention.Deletion;
import io.skerry.testkit.SimStore;
import io.skerry.testkit.SimWorld;
import io.skerry.testkit.WatchedStore;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** Each case has so many pages from before 0.8.0, and then so many that are chained. */
final class AuditChainTest {
  private SimStore store = emptyStore();
  private final List<AuditLine> lines = new ArrayList<>();

  @ParameterizedTest
  @CsvSource({"0, 0", "0, 2", "1, 0", "4, 0", "4, 1", "4, 3"})
  void aRunThatDiesAtAnyCallIsFinishedByTheNext(int old, int chained) throws IOException {
    atEachCall(
        old,
        chained,
        _ -> {
          throw new IOException("killed");
        });
  }

  @ParameterizedTest
  @CsvSource({"4, 0", "4, 2"})
  void anotherRunMayComeAtAnyCall(int old, int chained) throws IOException {
    atEachCall(old, chained, _ -> AuditChain.linkOldPages(store));
  }

  @ParameterizedTest
  @CsvSource({"4, 0", "4, 2"})
  void theControllerMayStorePagesAtAnyCall(int old, int chained) throws IOException {
    atEachCall(
        old,
        chained,
        _ -> {
          storeChained();
          storeChained();
        });
  }

  @Test
  void aPageThatTheControllerMayStoreAgainIsLeftAlone() throws IOException {
    fill(2, 0);
    Page waiting = new Page(List.of(nextLine()));
    SettingsStore.update(store, settings -> settings.with(AuditLog.RECENT, waiting));
    String key = AuditLog.store(store, waiting);
    AuditChain.linkOldPages(store);
    AuditLog.store(store, waiting);
    assertThat(chain()).hasSize(2).doesNotContain(key);
  }

  @Test
  void aPagesCopyIsLinkedAsThePageIs() throws IOException {
    fill(1, 0);
    String old = AuditLog.pages(store).getFirst();
    var delete =
        new Deletes.Delete(9, 0, 9, new Deletion(List.of(), 0, 0), Deletes.Reach.EVERYWHERE);
    AuditLine line = AuditLine.ofDelete(delete, List.of(), List.of(1L), "", "salt");
    String key = AuditLog.store(store, new Page(List.of(line)));
    SettingsStore.update(store, settings -> settings.with(AuditLog.RECENT, Page.EMPTY.after(key)));
    AuditChain.linkOldPages(store);
    store.delete(key);
    assertThat(AuditLog.soundPagesOrCopies(store, List.of(key)).values())
        .map(Page::previous)
        .containsExactly(old);
  }

  @Test
  void aDamagedPageStopsNothing() throws IOException {
    fill(3, 1);
    String damaged = AuditLog.pages(store).getFirst();
    store.put(damaged, Slice.of(new byte[9]));
    AuditChain.linkOldPages(store);
    assertThat(chain()).hasSize(3).doesNotContain(damaged);
  }

  private void atEachCall(int old, int chained, WatchedStore.Step event) throws IOException {
    int[] left = {0};
    for (int call = 1; left[0] <= 0; call++) {
      fill(old, chained);
      left[0] = call;
      WatchedStore.Step step =
          key -> {
            if (--left[0] == 0) {
              event.before(key);
            }
          };
      try {
        AuditChain.linkOldPages(new WatchedStore(store, step));
      } catch (IOException killed) {
        AuditChain.linkOldPages(store);
      }
      assertThat(chain()).as("call %d", call).hasSameElementsAs(AuditLog.pages(store));
      List<AuditLine> inChain = new ArrayList<>();
      for (String key : chain().reversed()) {
        inChain.addAll(AuditLog.pageAt(store, key).lines());
      }
      assertThat(inChain).as("call %d", call).isEqualTo(lines);
    }
  }

  private void fill(int old, int chained) throws IOException {
    store = emptyStore();
    lines.clear();
    for (int page = 0; page < old; page++) {
      AuditLog.store(store, new Page(List.of(nextLine())));
    }
    for (int page = 0; page < chained; page++) {
      storeChained();
    }
  }

  private void storeChained() throws IOException {
    Page recent = SettingsStore.load(store).get(AuditLog.RECENT);
    String key = AuditLog.store(store, recent.withLines(List.of(nextLine())));
    SettingsStore.update(store, settings -> settings.with(AuditLog.RECENT, recent.after(key)));
  }

  /** Purges share the id of the delete before them, so their pages' keys are in no order. */
  private AuditLine nextLine() {
    lines.add(AuditLine.ofPurge(1 + lines.size() / 3, lines.size(), ""));
    return lines.getLast();
  }

  /** Newest first. */
  private List<String> chain() throws IOException {
    List<String> keys = new ArrayList<>();
    Page page = SettingsStore.load(store).get(AuditLog.RECENT);
    while (!page.previous().isEmpty()) {
      assertThat(keys).doesNotContain(page.previous());
      keys.add(page.previous());
      page = AuditLog.pageAt(store, page.previous());
    }
    return keys;
  }

  private static SimStore emptyStore() {
    return new SimWorld(0, SimWorld.spec(1, 1, 3)).store();
  }
}
