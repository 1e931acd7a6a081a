package io.skerry.cli;

import io.skerry.base.bytes.MalformedException;
import io.skerry.bench.BenchCommand;
import io.skerry.cli.admin.BackupCommand;
import io.skerry.cli.admin.DeleteCommand;
import io.skerry.cli.admin.DrainCommand;
import io.skerry.cli.admin.ExportCommand;
import io.skerry.cli.admin.ForceRecoveryCommand;
import io.skerry.cli.admin.ImportCommand;
import io.skerry.cli.admin.LimitsCommand;
import io.skerry.cli.admin.LookbackCommand;
import io.skerry.cli.admin.LostDiskCommand;
import io.skerry.cli.admin.MoveCommand;
import io.skerry.cli.admin.OtlpCommand;
import io.skerry.cli.admin.ReplicaLabelCommand;
import io.skerry.cli.admin.RestoreCommand;
import io.skerry.cli.admin.RetentionCommand;
import io.skerry.cli.admin.SplitCommand;
import io.skerry.cli.admin.StatusCommand;
import io.skerry.cli.admin.UnflushedCommand;
import io.skerry.cli.admin.UpgradeCommand;
import io.skerry.cli.local.DemoCommand;
import io.skerry.cli.local.InitCommand;
import io.skerry.cli.local.TrainCommand;
import io.skerry.cli.local.UpCommand;
import io.skerry.cli.node.ControllerCommand;
import io.skerry.cli.node.GatewayCommand;
import io.skerry.cli.node.LogCommand;
import io.skerry.cli.node.StorageCommand;
import io.skerry.cli.options.Settings;
import io.skerry.runtime.StartupException;
import java.io.IOException;
import java.nio.file.AccessDeniedException;
import java.nio.file.FileAlreadyExistsException;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;
import picocli.CommandLine.ParameterException;
import picocli.CommandLine.ScopeType;
import picocli.CommandLine.UnmatchedArgumentException;

/** The entry point. Exit codes: 0 done, 1 failed, 2 bad settings, 70 a node stopped on a fault. */
@Command(
    name = "skerry",
    description = "Time-series storage on a shared, replicated log.",
    mixinStandardHelpOptions = true,
    versionProvider = Main.Version.class,
    sortOptions = false,
    usageHelpWidth = 100,
    scope = ScopeType.INHERIT,
    subcommands = {
      DemoCommand.class,
      UpCommand.class,
      TrainCommand.class,
      InitCommand.class,
      LogCommand.class,
      StorageCommand.class,
      ControllerCommand.class,
      GatewayCommand.class,
      StatusCommand.class,
      MoveCommand.class,
      SplitCommand.class,
      DrainCommand.class,
      ImportCommand.class,
      ExportCommand.class,
      RetentionCommand.class,
      DeleteCommand.class,
      LimitsCommand.class,
      LookbackCommand.class,
      OtlpCommand.class,
      ReplicaLabelCommand.class,
      UpgradeCommand.class,
      BackupCommand.class,
      RestoreCommand.class,
      LostDiskCommand.class,
      ForceRecoveryCommand.class,
      UnflushedCommand.class,
      BenchCommand.class,
      HelpCommand.class
    })
public final class Main {
  /** Read by {@link Settings} before parsing, since it supplies the other options' defaults. */
  @Option(
      names = "--config",
      paramLabel = "FILE",
      scope = ScopeType.INHERIT,
      description =
          "Lines of 'option = value'. Flags win over variables such as SKERRY_WRITE_BUFFER, and"
              + " those over this file.")
  @Nullable Path config;

  private Main() {}

  public static void main(String[] arguments) {
    System.exit(run(newCommandLine(), System.getenv(), arguments));
  }

  static CommandLine newCommandLine() {
    return Settings.registerTypes(new CommandLine(new Main()))
        .setExpandAtFiles(false)
        .setOverwrittenOptionsAllowed(true)
        .setExecutionStrategy(
            parsed -> {
              RepeatedFlags.check(parsed);
              return new CommandLine.RunLast().execute(parsed);
            })
        .setParameterExceptionHandler((mistake, _) -> reportUsage(mistake))
        .setExecutionExceptionHandler((failure, command, _) -> reportFailure(failure, command));
  }

  static int run(CommandLine command, Map<String, String> environment, String... arguments) {
    if (arguments.length == 0) {
      command.usage(command.getErr());
      return CommandLine.ExitCode.USAGE;
    }
    try {
      command.setDefaultValueProvider(Settings.load(command, environment, List.of(arguments)));
    } catch (IOException | StartupException failure) {
      report(command, describe(failure));
      return CommandLine.ExitCode.USAGE;
    }
    return command.execute(arguments);
  }

  private static int reportUsage(ParameterException mistake) {
    CommandLine command = mistake.getCommandLine();
    String hint = "see " + command.getCommandSpec().qualifiedName() + " --help";
    String message = String.valueOf(mistake.getMessage());
    // A mistyped option is often a required one too, and the typing is what to mend.
    List<String> unmatched =
        mistake instanceof UnmatchedArgumentException unknown
            ? unknown.getUnmatched()
            : command.getUnmatchedArguments();
    if (!unmatched.isEmpty()) {
      message = "unknown argument '" + unmatched.getFirst() + "'";
      List<String> close = new UnmatchedArgumentException(command, unmatched).getSuggestions();
      hint = close.isEmpty() ? hint : "did you mean " + String.join(" or ", close) + "?";
    }
    report(command, message + " (" + hint + ")");
    return CommandLine.ExitCode.USAGE;
  }

  private static int reportFailure(Exception failure, CommandLine command) throws Exception {
    if (!(failure instanceof StartupException
        || failure instanceof IOException
        || failure instanceof MalformedException)) {
      throw failure;
    }
    report(command, describe(failure));
    // A service manager restarts a node after any code but that of a mistake in its settings.
    boolean mistake = failure instanceof StartupException startup && !startup.mayPass();
    return mistake ? CommandLine.ExitCode.USAGE : CommandLine.ExitCode.SOFTWARE;
  }

  private static String describe(Exception failure) {
    return switch (failure) {
      case NoSuchFileException missing -> missing.getFile() + " does not exist";
      case AccessDeniedException denied -> "no permission to use " + denied.getFile();
      case FileAlreadyExistsException taken -> taken.getFile() + " is not a directory";
      default -> String.valueOf(failure.getMessage());
    };
  }

  private static void report(CommandLine command, String message) {
    command.getErr().println("skerry: " + message.replaceAll("\\s*\\R\\s*", " "));
    command.getErr().flush();
  }

  static final class Version implements CommandLine.IVersionProvider {
    @Override
    public String[] getVersion() {
      return new String[] {"skerry " + Main.class.getPackage().getImplementationVersion()};
    }
  }
}
