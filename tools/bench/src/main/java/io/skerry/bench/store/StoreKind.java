package io.skerry.bench.store;

import java.io.IOException;
import java.time.Duration;
import java.util.concurrent.locks.LockSupport;

/** The stores that the benchmark can ask to finish their work, so that all of it is counted. */
public enum StoreKind {
  SKERRY,
  VICTORIA_METRICS,
  QUESTDB;

  /** Returns once everything acknowledged is in the store's files and can be read. */
  public void flush(StoreClient client) throws IOException {
    switch (this) {
      case SKERRY -> client.open("POST", "/admin/flush").close();
      case VICTORIA_METRICS -> client.open("GET", "/internal/force_flush").close();
      case QUESTDB -> {
        String lagging = "select count() from wal_tables() where writerTxn < sequencerTxn";
        while (sqlNumber(client, lagging + " and not suspended") > 0) {
          LockSupport.parkNanos(Duration.ofMillis(200).toNanos());
        }
      }
    }
  }

  /** Runs a query that gives one number on QuestDB. */
  public static long sqlNumber(StoreClient client, String sql) throws IOException {
    return client.get("/exec?query=" + StoreClient.escape(sql)).at("/dataset/0/0").asLong();
  }
}
