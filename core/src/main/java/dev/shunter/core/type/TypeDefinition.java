package dev.shunter.core.type;

import dev.shunter.core.error.SqlException;
import dev.shunter.core.error.SqlState;
import dev.shunter.core.text.CaseMapping;
import dev.shunter.core.text.Quoting;
import java.nio.charset.StandardCharsets;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.UUID;
import org.jspecify.annotations.Nullable;

/** What a backend defines about a type beyond its {@link TypeKind}. */
public sealed interface TypeDefinition {
  /** Returns the name under which clients see the type. */
  String name();

  /**
   * The labels of an enum type, in ascending order. Enums with equal names and labels are equal, so
   * that their values can be combined without a cast; only their OIDs tell them apart.
   */
  final class Enumeration implements TypeDefinition {
    private final String name;
    private final List<String> labels;
    private final int originHash;
    private final Map<String, Integer> indexesByLabel = new HashMap<>();

    Enumeration(String name, List<String> labels, List<String> origin) {
      originHash =
          UUID.nameUUIDFromBytes(String.join("\0", origin).getBytes(StandardCharsets.UTF_8))
              .hashCode();
      this.name = name;
      this.labels = List.copyOf(labels);
      labels.forEach(label -> indexesByLabel.put(label, indexesByLabel.size()));
    }

    @Override
    public String name() {
      return name;
    }

    @Override
    public String toString() {
      return name + labels;
    }

    int getOriginHash() {
      return originHash;
    }

    List<String> getLabels() {
      return labels;
    }

    /** Returns the position of {@code label} in the type's order, or raises 22P02. */
    public int getIndex(String label) {
      Integer index = indexesByLabel.get(label);
      if (index == null) {
        throw new SqlException(
            SqlState.INVALID_TEXT_REPRESENTATION,
            "invalid input value for enum " + name + ": \"" + label + "\"");
      }
      return index;
    }

    @Override
    public boolean equals(@Nullable Object other) {
      return other instanceof Enumeration that
          && name.equals(that.name)
          && labels.equals(that.labels);
    }

    @Override
    public int hashCode() {
      return name.hashCode();
    }
  }

  /** A backend's type whose operators Shunter does not implement. */
  record Opaque(String name) implements TypeDefinition {}

  /** The lower-case mapping by which citext compares, which depends on its database's locale. */
  record CaseInsensitive(CaseMapping mapping) implements TypeDefinition {
    @Override
    public String name() {
      return TypeKind.CITEXT.getSqlName();
    }
  }

  /**
   * The row type of the table or view with the quoted, qualified {@code name}, which alone decides
   * equality.
   *
   * @param oid the OID on the wire; that of {@code record} if a client might not find the type in
   *     the catalogs
   */
  record RelationRow(String name, int oid, int arrayOid) implements TypeDefinition {
    /** Creates a row type that is sent as {@code record}. */
    public RelationRow(String schema, String relation) {
      this(
          Quoting.quoteIdentifier(schema) + "." + Quoting.quoteIdentifier(relation),
          TypeKind.RECORD.getOid(),
          TypeKind.RECORD.getArrayOid());
    }

    @Override
    public boolean equals(@Nullable Object other) {
      return other instanceof RelationRow that && name.equals(that.name);
    }

    @Override
    public int hashCode() {
      return name.hashCode();
    }
  }

  /**
   * The common type of records with different field names. Each value is a {@link NamedFieldList}.
   */
  record MixedFieldNames() implements TypeDefinition {
    @Override
    public String name() {
      return TypeKind.RECORD.getSqlName();
    }
  }
}
