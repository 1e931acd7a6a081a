package io.skerry.systemtests;

import io.skerry.systemtests.harness.Logs;
import java.io.IOException;
import org.junit.jupiter.api.extension.AfterAllCallback;
import org.junit.jupiter.api.extension.AfterTestExecutionCallback;
import org.junit.jupiter.api.extension.ExtensionContext;
import org.opentest4j.TestAbortedException;

/** Puts the nodes' side of a failure in the build's output, which may be all that CI keeps. */
public final class ComplaintsOnFailure implements AfterTestExecutionCallback, AfterAllCallback {
  @Override
  public void afterTestExecution(ExtensionContext test) throws IOException {
    if (test.getExecutionException()
        .filter(e -> !(e instanceof TestAbortedException))
        .isPresent()) {
      System.out.print(Logs.complaints());
    }
  }

  @Override
  public void afterAll(ExtensionContext testClass) throws IOException {
    afterTestExecution(testClass);
    Logs.forget();
  }
}
