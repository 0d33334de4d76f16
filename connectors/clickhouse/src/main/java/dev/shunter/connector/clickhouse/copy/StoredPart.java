package dev.shunter.connector.clickhouse.copy;

import dev.shunter.connector.clickhouse.snapshot.Part;
import java.util.List;

/**
 * A part as the store of copies sees it. A mutation renames every part of its table, so equality
 * ignores the name of a wide part. That of a compact part counts, since its hash need not change
 * when its columns are renamed.
 *
 * @param tableId the revision of the table's token. Equal files can hold other rows in another
 *     table, since the hash omits the order of a compact part's columns
 * @param definition the fingerprint of the table, which gives the files their meaning
 */
public record StoredPart(String tableId, String definition, Part part) {
  public static StoredPart decodeValues(List<?> values) {
    return new StoredPart(
        (String) values.get(0),
        (String) values.get(1),
        Part.parse((String) values.get(2), (Long) values.get(3)));
  }

  public List<?> encodeValues() {
    return List.of(tableId, definition, part.name() + part.hash(), part.rowCount());
  }

  /** Tests whether {@code other} starts at the same block of the same table and definition. */
  boolean hasSamePosition(StoredPart other) {
    return part.firstBlock() == other.part.firstBlock()
        && part.partition().equals(other.part.partition())
        && tableId.equals(other.tableId)
        && definition.equals(other.definition);
  }

  @Override
  public boolean equals(Object other) {
    return other instanceof StoredPart stored
        && part.hash().equals(stored.part.hash())
        && hasSamePosition(stored)
        && (part.isWide() || part.name().equals(stored.part.name()));
  }

  @Override
  public int hashCode() {
    return 31 * part.hash().hashCode() + Long.hashCode(part.firstBlock());
  }
}
