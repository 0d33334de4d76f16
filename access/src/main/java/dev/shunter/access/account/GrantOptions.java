package dev.shunter.access.account;

import dev.shunter.access.ListEdit;
import java.util.List;
import picocli.CommandLine.Option;

/** The options that change the grants of a user or a role. */
final class GrantOptions {
  @Option(
      names = "--grant",
      split = ListEdit.SEPARATOR_PATTERN,
      splitSynopsisLabel = ",",
      paramLabel = "SCHEMA[.TABLE[(COLUMN)]]",
      description = "Allows reading these. SCHEMA:create allows creating views.")
  private List<String> additions = List.of();

  @Option(
      names = "--revoke",
      split = ListEdit.SEPARATOR_PATTERN,
      splitSynopsisLabel = ",",
      paramLabel = "SCHEMA[.TABLE[(COLUMN)]]",
      description = "Removes these grants.")
  private List<String> removals = List.of();

  ListEdit createEdit() {
    return ListEdit.createFromOptions(additions, removals);
  }
}
