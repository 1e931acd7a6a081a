package io.skerry.cli;

import io.skerry.runtime.StartupException;
import java.util.ArrayList;
import java.util.List;
import picocli.CommandLine;
import picocli.CommandLine.Command;
import picocli.CommandLine.Model.CommandSpec;
import picocli.CommandLine.Parameters;
import picocli.CommandLine.Spec;

/** {@code skerry help}. Picocli's own takes one name, so it cannot reach {@code bench day}. */
@Command(name = "help", description = "Show a command's options.")
final class HelpCommand implements Runnable {
  @Parameters(paramLabel = "COMMAND", description = "Such as init, or bench day.")
  List<String> names = new ArrayList<>();

  @Spec CommandSpec spec = CommandSpec.create();

  @Override
  public void run() {
    CommandLine command = spec.root().commandLine();
    for (String name : names) {
      CommandLine inner = command.getSubcommands().get(name);
      if (inner == null) {
        throw new StartupException(
            "unknown command '%s' (see %s --help)"
                .formatted(name, command.getCommandSpec().qualifiedName()));
      }
      command = inner;
    }
    command.usage(command.getOut());
  }
}
