package io.skerry.systemtests;

import static org.assertj.core.api.Assertions.assertThat;
import static org.junit.jupiter.api.Assumptions.assumeTrue;

import io.skerry.systemtests.faults.PromiseCheck;
import io.skerry.systemtests.faults.SmallDisks;
import org.junit.jupiter.api.Test;

/** A slice of the fault suite that fits a small machine. */
class PromiseCheckTest {
  @Test
  void promisesHoldThroughMovesAndLostDisks() {
    int exitCode =
        PromiseCheck.execute(
            "--only=moves|move-kill-target|freeze-storage|wipe-log|roll-back-log",
            "--up=--log 3 --storage 3 --regions 12 --topics 2 --followers 1 --write-buffer 16MiB",
            "--load=--series 10k --rate 10k --batch 100 --shuffled --moves-per-second 1");
    assertThat(exitCode).isZero();
  }

  @Test
  void promisesHoldOnFullLogDisks() throws InterruptedException {
    assumeTrue(SmallDisks.areAllowed(), "this user cannot mount a file system in a namespace");
    int exitCode =
        PromiseCheck.execute("--full-disks", "--only=crowded-freeze-log|filled-kill-storage");
    assertThat(exitCode).isZero();
  }
}
