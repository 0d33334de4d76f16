package dev.shunter.connector.clickhouse.catalog;

import static dev.shunter.connector.clickhouse.format.Quoting.quoteText;

import dev.shunter.connector.clickhouse.http.ShardProbe;
import dev.shunter.connector.clickhouse.snapshot.Source;
import java.util.List;
import java.util.Set;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;

/**
 * A call of {@code cluster}, {@code remote} or one of their variants in a relation's definition.
 *
 * @param target the cluster or the addresses; null unless they are a literal or a name
 * @param hasPassword whether the definition has a password, which ClickHouse does not show
 */
record ClusterCall(String functionName, @Nullable String target, boolean hasPassword) {
  private static final Pattern CALL =
      Pattern.compile(
          "(?:FROM|JOIN|AS|,) (?<function>remote(?:Secure)?|cluster(?:AllReplicas)?)\\("
              + "(?:(?<quote>['`]?)(?<target>[^'`(]*?)\\k<quote>[,)])?");

  static List<ClusterCall> listCalls(TableDefinition relation) {
    boolean hasPassword = relation.createStatement().contains("'[HIDDEN]'");
    return CALL.matcher(relation.createStatement())
        .results()
        .map(call -> new ClusterCall(call.group("function"), call.group("target"), hasPassword))
        .toList();
  }

  /** Returns null if the shards are unknown, or need the definition's password. */
  @Nullable ShardProbe createProbe(TableResolver tables) {
    if (target == null || (hasPassword && functionName.startsWith("remote"))) {
      return null;
    }
    String query =
        "SELECT %s FROM %s(%s, system.one)"
            .formatted(Source.ScannedParts.REPLICA, functionName, quoteText(target));
    return new ShardProbe(
        target, List.of(query), Set.of(), tables.mayHaveReplicas(functionName, target));
  }
}
