package dev.shunter.connector.clickhouse.snapshot;

import dev.shunter.core.error.SqlException;
import dev.shunter.core.error.SqlState;
import java.util.List;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/**
 * An immutable part of a MergeTree table. Every insert gets the next block number, and a part holds
 * the rows of a range of blocks of one partition.
 *
 * @param mutation the number of the last mutation that was applied to the part, or 0
 * @param hash of its files; empty if it was not listed. A name recurs after a table was emptied and
 *     attached again
 */
public record Part(
    String name,
    String partition,
    long firstBlock,
    long lastBlock,
    long mutation,
    long rowCount,
    String hash) {
  /** The name and the hash of a row of {@code system.parts}. */
  public static final String LISTED_NAME = "concat(name, '#', hash_of_all_files, part_type)";

  /** A prefix that ends with a slash identifies a shard, or a table below a Merge table. */
  private static final Pattern NAME =
      Pattern.compile("((?:.*/)?[^_/]+)_(\\d+)_(\\d+)_\\d+(?:_(\\d+))?(#.*|)", Pattern.DOTALL);

  /** Parses {@code partition_firstBlock_lastBlock_level[_mutation][#hash]}. */
  public static Part parse(String name, long rowCount) {
    Matcher fields = NAME.matcher(name);
    if (!fields.matches()) {
      throw new SqlException(
          SqlState.FDW_ERROR, "\"" + name + "\" is not the name of a MergeTree part");
    }
    return new Part(
        name.substring(0, fields.start(5)),
        fields.group(1),
        Long.parseLong(fields.group(2)),
        Long.parseLong(fields.group(3)),
        fields.group(4) == null ? 0 : Long.parseLong(fields.group(4)),
        rowCount,
        fields.group(5));
  }

  public static long countRows(List<Part> parts) {
    return parts.stream().mapToLong(Part::rowCount).sum();
  }

  /**
   * Returns the number above which mutations still apply to this part. It can be below {@code
   * lastBlock}: a merge does not wait for a mutation that has its number but is not yet registered.
   */
  public long getDataVersion() {
    return Math.max(firstBlock, mutation);
  }

  /** Returns the highest number of an insert or a mutation in this part. */
  public long getLastNumber() {
    return Math.max(lastBlock, mutation);
  }

  public boolean overlaps(Part other) {
    return firstBlock <= other.lastBlock
        && other.firstBlock <= lastBlock
        && partition.equals(other.partition);
  }

  /**
   * Tests whether the names of two parts differ only in their mutation, so that no merge lies
   * between them.
   */
  public boolean hasSameLevel(Part other) {
    return getUnmutatedName().equals(other.getUnmutatedName());
  }

  private String getUnmutatedName() {
    return mutation == 0 ? name : name.substring(0, name.lastIndexOf('_'));
  }

  /** Tests whether each column has its own files, so that the hash covers the columns' names. */
  public boolean isWide() {
    return hash.endsWith("Wide");
  }

  /** Tests whether this part holds a lightweight update, which applies to every read. */
  public boolean isPatch() {
    return partition.startsWith("patch-");
  }
}
