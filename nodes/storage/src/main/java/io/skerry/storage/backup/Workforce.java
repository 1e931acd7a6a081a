package io.skerry.storage.backup;

import java.io.IOException;
import java.util.ArrayList;
import java.util.List;

/** Runs a job for each of many items, on as many threads as its maker likes. */
public interface Workforce {
  /** One item at a time, on the caller's thread. */
  Workforce SERIAL =
      new Workforce() {
        @Override
        public <T, R> List<R> map(List<T> items, Job<T, R> job) throws IOException {
          List<R> results = new ArrayList<>();
          for (T item : items) {
            results.add(job.run(item));
          }
          return results;
        }
      };

  /** The results in the order of the items, or the failure of one. */
  <T, R> List<R> map(List<T> items, Job<T, R> job) throws IOException;

  interface Job<T, R> {
    R run(T item) throws IOException;
  }
}
