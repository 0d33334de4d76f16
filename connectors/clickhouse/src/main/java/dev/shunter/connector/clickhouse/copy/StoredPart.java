package dev.shunter.connector.clickhouse.copy;

import dev.shunter.connector.clickhouse.snapshot.Part;

/**
 * A part as the store of copies sees it. A mutation renames every part of its table, so equality
 * ignores the name of a wide part. That of a compact part counts, since its hash need not change
 * when its columns are renamed.
 *
 * @param definition the fingerprint of the table, which gives the files their meaning
 */
record StoredPart(String definition, Part part) {
  @Override
  public boolean equals(Object other) {
    return other instanceof StoredPart(String otherDefinition, Part otherPart)
        && part.hash().equals(otherPart.hash())
        && part.firstBlock() == otherPart.firstBlock()
        && part.partition().equals(otherPart.partition())
        && (part.isWide() || part.name().equals(otherPart.name()))
        && definition.equals(otherDefinition);
  }

  @Override
  public int hashCode() {
    return 31 * part.hash().hashCode() + Long.hashCode(part.firstBlock());
  }
}
