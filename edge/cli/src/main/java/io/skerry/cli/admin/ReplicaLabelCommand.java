package io.skerry.cli.admin;

import java.io.IOException;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Parameters;
import tools.jackson.databind.JsonNode;

/** {@code skerry replica-label}. */
@Command(
    name = "replica-label",
    description = "Show or change the label in which the senders of an HA pair differ.")
public final class ReplicaLabelCommand extends AdminCommand {
  @Parameters(paramLabel = "LABEL", arity = "0..1", description = "As in replica, or none.")
  @Nullable String name;

  @Override
  Result run(ClusterClient client, String admin) throws IOException {
    String url = admin + "/replica-label";
    if (name != null) {
      client.post(url + "?name=" + ClusterClient.escape(name));
    }
    JsonNode setting = client.get(url);
    String label = setting.path("replica_label").asString("");
    return new Result(
        setting,
        label.isEmpty()
            ? "there is no replica label"
            : "of senders that differ only in " + label + ", reads show one at a time");
  }
}
