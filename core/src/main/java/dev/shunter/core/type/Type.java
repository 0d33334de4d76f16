package dev.shunter.core.type;

import dev.shunter.core.text.CaseMapping;
import java.util.List;
import java.util.Objects;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * A PostgreSQL type.
 *
 * @param precision the declared precision or length, or {@link #UNCONSTRAINED}
 * @param scale the declared scale of a numeric type, or {@link #UNCONSTRAINED}
 * @param components the element type of an array or the field types of a record; otherwise empty
 * @param fieldNames the names of a record's fields; empty if they are anonymous
 * @param definition set for an enum, an opaque type, the row of a relation, a record with mixed
 *     field names, and citext with a case mapping other than the reference's
 */
public record Type(
    TypeKind kind,
    int precision,
    int scale,
    List<Type> components,
    List<String> fieldNames,
    @Nullable TypeDefinition definition) {
  public static final int UNCONSTRAINED = -1;
  private static final int FIRST_BACKEND_TYPE_OID = 2_010_000_000;
  private static final int BACKEND_TYPE_BUCKET_COUNT = 60_000_000;

  public static final Type BOOLEAN = of(TypeKind.BOOLEAN);
  public static final Type SMALLINT = of(TypeKind.SMALLINT);
  public static final Type INTEGER = of(TypeKind.INTEGER);
  public static final Type BIGINT = of(TypeKind.BIGINT);
  public static final Type REAL = of(TypeKind.REAL);
  public static final Type DOUBLE = of(TypeKind.DOUBLE);
  public static final Type NUMERIC = of(TypeKind.NUMERIC);
  public static final Type TEXT = of(TypeKind.TEXT);
  public static final Type VARCHAR = of(TypeKind.VARCHAR);
  public static final Type BPCHAR = of(TypeKind.BPCHAR);
  public static final Type NAME = of(TypeKind.NAME);
  public static final Type CHAR = of(TypeKind.CHAR);
  public static final Type DATE = of(TypeKind.DATE);
  public static final Type TIME = of(TypeKind.TIME);
  public static final Type TIMESTAMP = of(TypeKind.TIMESTAMP);
  public static final Type TIMESTAMPTZ = of(TypeKind.TIMESTAMPTZ);
  public static final Type INTERVAL = of(TypeKind.INTERVAL);
  public static final Type UUID = of(TypeKind.UUID);
  public static final Type BYTEA = of(TypeKind.BYTEA);
  public static final Type JSON = of(TypeKind.JSON);
  public static final Type JSONB = of(TypeKind.JSONB);
  public static final Type CITEXT = of(TypeKind.CITEXT);
  public static final Type INET = of(TypeKind.INET);
  public static final Type CIDR = of(TypeKind.CIDR);
  public static final Type MONEY = of(TypeKind.MONEY);
  public static final Type OID = of(TypeKind.OID);
  public static final Type UNKNOWN = of(TypeKind.UNKNOWN);

  public Type(TypeKind kind, int precision, int scale, List<Type> components) {
    this(kind, precision, scale, components, List.of(), null);
  }

  /** Returns the type of {@code kind} without modifiers. */
  public static Type of(TypeKind kind) {
    return new Type(kind, UNCONSTRAINED, UNCONSTRAINED, List.of());
  }

  public static Type createNumeric(int precision, int scale) {
    return new Type(TypeKind.NUMERIC, precision, scale, List.of());
  }

  public static Type createArray(Type elementType) {
    return new Type(TypeKind.ARRAY, UNCONSTRAINED, UNCONSTRAINED, List.of(elementType));
  }

  public static Type createRecord(List<Type> fieldTypes, List<String> fieldNames) {
    return new Type(TypeKind.RECORD, UNCONSTRAINED, UNCONSTRAINED, fieldTypes, fieldNames, null);
  }

  /** Returns this record type as the type of the rows of a relation. */
  public Type withRelation(TypeDefinition.RelationRow row) {
    return new Type(kind, precision, scale, components, fieldNames, row);
  }

  /** Returns this record type as one whose values carry their own field names. */
  public Type withMixedFieldNames() {
    return new Type(
        kind, precision, scale, components, fieldNames, new TypeDefinition.MixedFieldNames());
  }

  /** Returns this type with fixed field names in each record, at any depth. */
  public Type withoutMixedFieldNames() {
    return new Type(
        kind,
        precision,
        scale,
        components.stream().map(Type::withoutMixedFieldNames).toList(),
        fieldNames,
        hasMixedFieldNames() ? null : definition);
  }

  public boolean containsMixedFieldNames() {
    return hasMixedFieldNames() || components.stream().anyMatch(Type::containsMixedFieldNames);
  }

  public boolean hasMixedFieldNames() {
    return definition instanceof TypeDefinition.MixedFieldNames;
  }

  /**
   * Creates an enum type whose {@code labels} are in ascending order.
   *
   * @param origin the backend's name, and the names that identify the type's declaration in it.
   *     They determine the OID, which therefore stays when the labels change.
   */
  public static Type createEnum(String name, List<String> labels, List<String> origin) {
    return createDefined(TypeKind.ENUM, new TypeDefinition.Enumeration(name, labels, origin));
  }

  /** Creates a type whose values can be selected and cast to text, but not compared. */
  public static Type createOpaque(String name) {
    return createDefined(TypeKind.OPAQUE, new TypeDefinition.Opaque(name));
  }

  /** Creates the citext type of a database whose locale has {@code mapping}. */
  public static Type createCitext(CaseMapping mapping) {
    return mapping == CaseMapping.SIMPLE
        ? CITEXT
        : createDefined(TypeKind.CITEXT, new TypeDefinition.CaseInsensitive(mapping));
  }

  private static Type createDefined(TypeKind kind, TypeDefinition definition) {
    return new Type(kind, UNCONSTRAINED, UNCONSTRAINED, List.of(), List.of(), definition);
  }

  /** Returns the labels of an enum type in ascending order. */
  public List<String> getLabels() {
    return getEnumeration().getLabels();
  }

  public TypeDefinition.Enumeration getEnumeration() {
    return (TypeDefinition.Enumeration) Objects.requireNonNull(definition);
  }

  /** Returns the mapping by which a citext type compares. */
  public CaseMapping getCaseMapping() {
    return definition instanceof TypeDefinition.CaseInsensitive(var mapping)
        ? mapping
        : CaseMapping.SIMPLE;
  }

  /**
   * Tests whether this type, or an element, field or bound at any depth, is of {@code
   * searchedKind}.
   */
  public boolean containsKind(TypeKind searchedKind) {
    for (Type component : components) {
      if (component.containsKind(searchedKind)) {
        return true;
      }
    }
    return kind == searchedKind || kind.findBoundKind() == searchedKind;
  }

  /** Returns the name of a record's field, which is f1, f2 and so on if it is anonymous. */
  public String getFieldName(int index) {
    return fieldNames.isEmpty() ? "f" + (index + 1) : fieldNames.get(index);
  }

  /** Returns {@link #getFieldName} of each field. */
  public List<String> getFieldNames() {
    return fieldNames.isEmpty()
        ? IntStream.range(0, components.size()).mapToObj(this::getFieldName).toList()
        : fieldNames;
  }

  /**
   * Tests whether {@code oid} is in the range of {@link #getCatalogOid} for backends' own types.
   */
  public static boolean isBackendTypeOid(int oid) {
    return oid >= FIRST_BACKEND_TYPE_OID;
  }

  public Type getElementType() {
    return components.getFirst();
  }

  /** Returns the type of a range's bounds. */
  public Type getBoundType() {
    return of(Objects.requireNonNull(kind.findBoundKind()));
  }

  /** Returns the element type of an array, and any other type itself. */
  public Type getScalarType() {
    return kind == TypeKind.ARRAY ? getElementType() : this;
  }

  /** Returns the type of element or field {@code index} of an array or record. */
  public Type getComponentType(int index) {
    return components.get(kind == TypeKind.ARRAY ? 0 : index);
  }

  /** Returns the OID on the wire, where an opaque type is text since it has no binary form. */
  public int getOid() {
    Type scalar = getScalarType();
    if (scalar.kind == TypeKind.ENUM || scalar.kind == TypeKind.CITEXT) {
      return getCatalogOid();
    }
    if (scalar.definition instanceof TypeDefinition.RelationRow row) {
      return kind == TypeKind.ARRAY ? row.arrayOid() : row.oid();
    }
    return kind == TypeKind.ARRAY ? scalar.kind.getArrayOid() : kind.getOid();
  }

  /**
   * Returns the OID in {@code pg_type}, which for a backend's own type is a hash of its identity.
   */
  public int getCatalogOid() {
    Type scalar = getScalarType();
    if (!scalar.kind.isSentAsText()) {
      return getOid();
    }
    int hash =
        scalar.kind == TypeKind.ENUM
            ? scalar.getEnumeration().getOriginHash()
            : Objects.hash(scalar.toString(), null);
    return FIRST_BACKEND_TYPE_OID
        + 2 * Math.floorMod(hash, BACKEND_TYPE_BUCKET_COUNT)
        + (kind == TypeKind.ARRAY ? 1 : 0);
  }

  /** Returns this type without precision, scale or length. */
  public Type withoutModifiers() {
    return new Type(
        kind,
        UNCONSTRAINED,
        UNCONSTRAINED,
        components.stream().map(Type::withoutModifiers).toList(),
        fieldNames,
        definition);
  }

  @Override
  public String toString() {
    if (definition != null) {
      return definition.name();
    }
    return kind == TypeKind.ARRAY ? getElementType() + "[]" : kind.getSqlName();
  }
}
