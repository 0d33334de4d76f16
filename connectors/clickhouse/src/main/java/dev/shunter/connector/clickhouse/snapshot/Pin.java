package dev.shunter.connector.clickhouse.snapshot;

import static dev.shunter.connector.clickhouse.format.Quoting.quoteText;
import static dev.shunter.connector.clickhouse.format.Quoting.quoteTexts;

import dev.shunter.connector.clickhouse.http.PartReplacedException;
import java.util.ArrayList;
import java.util.Collections;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.StringJoiner;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** The state of a source that a statement must read. */
public record Pin(Source.Tracked source, ChangeToken token, Check check) {
  /** The parts outside the token on which a statement fails. */
  enum Check {
    /** All, which confirms that the token is current. */
    ANY_PART,
    /** Those that may have replaced a pinned one. */
    REPLACING_PART,
    /** None, so the final reading must still list every pinned part. */
    NONE
  }

  /** Formats the condition on the source's unqualified columns. */
  public String formatCondition() {
    if (source instanceof Source.Versioned versioned && !token.revision().isEmpty()) {
      return formatVersionCondition(versioned);
    }
    if (token.parts().isEmpty() && check != Check.ANY_PART) {
      return "FALSE";
    }
    String part = getPartExpression();
    String names = quoteTexts(token.parts().stream().map(Part::name));
    if (check == Check.ANY_PART) {
      return "throwIf(%s NOT IN (%s), '%s') = 0"
          .formatted(part, names, PartReplacedException.MESSAGE);
    }
    if (source.isOnShards()) {
      return formatReplicaCheck()
          + " AND "
          + formatShardParts(Source.ScannedParts.REPLICA, Source.ScannedParts.SHARD_PART);
    }
    if (check == Check.NONE) {
      return part + " IN (" + names + ")";
    }
    return "(%1$s IN (%2$s)) > throwIf(%1$s NOT IN (%2$s) AND toInt64(extract(_part, '_([0-9]+)')) <= %3$s, '%4$s')"
        .formatted(part, names, formatLastBlock(part), PartReplacedException.MESSAGE);
  }

  /**
   * Formats a condition that fails on a shard's replica other than the one that listed the pinned
   * parts. The shard folds it before it plans, so it fails even if that replica has no rows.
   */
  public String formatReplicaCheck() {
    List<String> replicas =
        (source instanceof Source.Versioned || source instanceof Source.Replicas
                ? token.revision().lines()
                : token.parts().stream().map(Part::name))
            .map(Pin::getReplica)
            .distinct()
            .toList();
    // A shard without pinned parts has no rows in the snapshot, whichever replica is read.
    return "toUInt8(if(has([%s], toString(shardNum())) AND NOT has([%s], %s), '%s', '1'))"
        .formatted(
            quoteTexts(replicas.stream().map(replica -> replica.split("/", -1)[1])),
            quoteTexts(replicas.stream()),
            Source.ScannedParts.REPLICA,
            PartReplacedException.MESSAGE);
  }

  /**
   * Formats a condition that fails if the source's name means another table while ClickHouse
   * analyzes the statement; null if the source needs none.
   */
  public @Nullable String formatIdentityCheck() {
    // Only the directory of a table in an Atomic database is named after its UUID.
    if (!(source instanceof Source.ListedParts parts)
        || !parts.hasTwin()
        || !token.revision().matches("\\p{XDigit}{8}(-\\p{XDigit}+){4}")) {
      return null;
    }
    return "toUInt8(if((SELECT countIf(uuid = %s) FROM system.tables WHERE database = %s AND name = %s) = 1, '1', '%s'))"
        .formatted(
            quoteText(token.revision()),
            quoteText(parts.storage().database()),
            quoteText(parts.storage().table()),
            PartReplacedException.MESSAGE);
  }

  /**
   * Formats a condition for a statement that cannot filter the source. It fails if the statement's
   * storage snapshot has a part that is not pinned.
   */
  public String formatAssertion() {
    if (source instanceof Source.Replicas replicas) {
      return "toUInt8(if((SELECT countIf(_replica NOT IN (%s)) FROM (SELECT %s AS _replica FROM %s)) = 0, '1', '%s'))"
          .formatted(
              quoteTexts(Stream.concat(Stream.of(""), token.revision().lines())),
              Source.ScannedParts.REPLICA,
              replicas.fromClause(),
              PartReplacedException.MESSAGE);
    }
    if (check == Check.NONE) {
      return "TRUE";
    }
    String isUnpinned =
        source.isOnShards()
            ? "_part <> '' AND NOT "
                + formatShardParts("extract(_part, '^.*/')", "extract(_part, '[^/]*$')")
            : "_part NOT IN ("
                + quoteTexts(Stream.concat(Stream.of(""), token.parts().stream().map(Part::name)))
                + ")";
    // The condition is false for every part, so the subquery reads no rows.
    String parts =
        source.isAtomic()
            ? source.name().formatSql()
            : "(SELECT arrayJoin(groupArray(name)) AS _part FROM (SELECT %s AS name FROM %s GROUP BY name SETTINGS final = 0))"
                .formatted(getPartExpression(), source.name().formatSql());
    return "(SELECT count() FROM %s WHERE throwIf(%s, '%s')) = 0"
        .formatted(parts, isUnpinned, PartReplacedException.MESSAGE);
  }

  /**
   * Formats a test for the pinned parts of shards. It names each replica once, since a read-only
   * user cannot raise {@code max_query_size}.
   */
  private String formatShardParts(String replicaExpression, String partExpression) {
    Map<String, List<String>> namesByReplica = new LinkedHashMap<>();
    for (Part part : token.parts()) {
      String replica = getReplica(part.name());
      namesByReplica
          .computeIfAbsent(replica, _ -> new ArrayList<>())
          .add(part.name().substring(replica.length()));
    }
    StringJoiner test = new StringJoiner(" OR ", "(", ")").setEmptyValue("FALSE");
    namesByReplica.forEach(
        (replica, names) ->
            test.add(
                "(%s = %s AND %s IN (%s))"
                    .formatted(
                        replicaExpression,
                        quoteText(replica),
                        partExpression,
                        quoteTexts(names.stream()))));
    return test.toString();
  }

  private String formatVersionCondition(Source.Versioned versioned) {
    if (!versioned.isOnShards()) {
      return versioned.formatVersion() + " <= " + quoteText(token.revision());
    }
    return formatReplicaCheck()
        + token
            .revision()
            .lines()
            .map(
                line ->
                    "(%s = %s AND %s <= %s)"
                        .formatted(
                            Source.ScannedParts.REPLICA,
                            quoteText(getReplica(line)),
                            versioned.formatVersion(),
                            quoteText(line.substring(getReplica(line).length()))))
            .collect(Collectors.joining(" OR ", " AND (", ")"));
  }

  /** Returns the prefix of a part's name or of a version on a shard. */
  private static String getReplica(String qualifiedValue) {
    return qualifiedValue.substring(0, qualifiedValue.lastIndexOf('/') + 1);
  }

  private String getPartExpression() {
    return source instanceof Source.ScannedParts scanned
        ? scanned.partExpression()
        : Source.ScannedParts.LOCAL;
  }

  /**
   * Tests whether a statement with this pin, if it succeeded before {@code current}, read all
   * pinned rows.
   */
  boolean isIntact(ChangeToken current) {
    // Shards do not check their parts.
    boolean needsSameParts = source.isOnShards() || check == Check.NONE;
    return token.parts().isEmpty()
        || (current.coversParts(token, isPlain())
            && (!needsSameParts || Set.copyOf(current.parts()).containsAll(token.parts())));
  }

  private String formatLastBlock(String partExpression) {
    Map<String, Long> lastBlocks = new LinkedHashMap<>();
    token.parts().forEach(part -> lastBlocks.put(part.partition(), part.lastBlock()));
    return isPlain()
        ? Collections.max(lastBlocks.values()).toString()
        : "transform(%s, [%s], CAST('%s', 'Array(Int64)'), toInt64(-1))"
            .formatted(
                partExpression.replace("_part", "_partition_id"),
                quoteTexts(lastBlocks.keySet().stream()),
                List.copyOf(lastBlocks.values()));
  }

  private boolean isPlain() {
    return source instanceof Source.ListedParts listed && listed.isPlain();
  }
}
