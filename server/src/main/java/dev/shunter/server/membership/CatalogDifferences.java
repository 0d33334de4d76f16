package dev.shunter.server.membership;

import dev.shunter.cluster.admin.ClusterAdmin.DefinitionCheck;
import java.io.PrintWriter;
import java.util.List;
import java.util.Set;
import picocli.CommandLine.Option;

/**
 * Names and protects the accounts, roles, views and tables that a command drops with another
 * cluster.
 */
final class CatalogDifferences {
  private static final String ACCOUNT_PREFIX = "/accounts/";
  private static final String ROLE_PREFIX = "/roles/";
  private static final String TABLE_PREFIX = "/tables/";

  /** The prefixes of the keys whose entries grant rights. */
  private static final Set<String> RIGHTS_PREFIXES = Set.of(ACCOUNT_PREFIX, ROLE_PREFIX);

  @Option(
      names = "--discard-account-changes",
      description = "Continues although the other cluster may have revoked rights.")
  private boolean discardsAccountChanges;

  DefinitionCheck createCheck(PrintWriter output) {
    return new DefinitionCheck(
        discardsAccountChanges ? Set.of() : RIGHTS_PREFIXES,
        keys -> printDifferences(keys, output));
  }

  private static void printDifferences(List<String> keys, PrintWriter output) {
    for (String key : keys) {
      if (key.startsWith(ACCOUNT_PREFIX)) {
        output.println("The clusters differ in the user " + key.substring(ACCOUNT_PREFIX.length()));
      } else if (key.startsWith(ROLE_PREFIX)) {
        output.println("The clusters differ in the role " + key.substring(ROLE_PREFIX.length()));
      } else if (key.startsWith(TABLE_PREFIX)) {
        output.println("The clusters differ in the table " + key.substring(TABLE_PREFIX.length()));
      } else if (!key.startsWith("/")) {
        output.println("The clusters differ in the view " + key);
      }
    }
  }
}
