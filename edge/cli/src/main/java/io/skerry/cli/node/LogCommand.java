package io.skerry.cli.node;

import io.skerry.base.cluster.Incarnation;
import io.skerry.base.cluster.LostDisks;
import io.skerry.base.env.Disk;
import io.skerry.base.env.ObjectStore;
import io.skerry.log.store.DiskProof;
import io.skerry.runtime.StartupException;
import java.io.IOException;
import java.util.Optional;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

/** {@code skerry log}. */
@Command(name = "log", description = "Run a log node, which replicates topics.")
public final class LogCommand extends NodeCommand {
  @Mixin LogOptions options = new LogOptions();

  @Option(
      names = "--original-is-stopped",
      description = "Start from a copied --dir although the node's last address is silent.")
  boolean originalIsStopped;

  @Override
  void checkOptionsAgainst(ObjectStore objects) throws IOException {
    for (long start : NodeFolder.startNumbers(directory)) {
      Optional<String> statement = LostDisks.statementOn(objects, id, start);
      if (statement.isPresent()) {
        throw new StartupException(
            ("%s is on a disk that skerry lost-disk has given up, as %s in the store says. Start %s"
                    + " on an empty directory. skerry unflushed --export can still read this one."
                    + " If that was a mistake, delete that object instead")
                .formatted(directory, statement.get(), id));
      }
    }
    if (!originalIsStopped && NodeFolder.isCopy(directory)) {
      Registration.refuseIfOriginalIsSilent(id, objects);
    }
  }

  @Override
  void noteAttempt(Incarnation start, Disk disk, ObjectStore objects) throws IOException {
    DiskProof.noteAttempt(disk, start, objects);
  }

  @Override
  RoleOptions roleOptions() {
    return options;
  }
}
