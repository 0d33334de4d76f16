package dev.shunter.catalog;

import static dev.shunter.catalog.Relation.CONSTRAINT_OID_OFFSET;
import static dev.shunter.catalog.Relation.OID_STEP;

import com.google.common.collect.ArrayListMultimap;
import com.google.common.collect.ListMultimap;
import com.google.common.collect.Maps;
import dev.shunter.catalog.RelationIndex.Entry;
import dev.shunter.configuration.ConfigurationLoader;
import dev.shunter.core.catalog.Catalog;
import dev.shunter.core.catalog.Table;
import dev.shunter.core.catalog.TableConstraint;
import dev.shunter.core.catalog.TableDetails;
import dev.shunter.core.catalog.UnservedRelation;
import dev.shunter.core.catalog.UnservedRelationException;
import dev.shunter.core.catalog.View;
import dev.shunter.core.connector.BackendUnavailableException;
import dev.shunter.core.connector.Discovery;
import dev.shunter.core.connector.ExposedName;
import dev.shunter.core.type.Type;
import dev.shunter.core.type.TypeDefinition.RelationRow;
import dev.shunter.core.type.TypeKind;
import dev.shunter.sql.RelationName;
import java.util.ArrayList;
import java.util.Collection;
import java.util.Collections;
import java.util.Comparator;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.TreeMap;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.BiFunction;
import java.util.function.Supplier;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * All schemas and relations at one moment. OIDs are hashes of names, so that a client which pools
 * connections to several nodes sees the same OIDs on each, also after a restart.
 *
 * <p>Of a large backend it holds only the definitions that have been used, and lists the other
 * names. A method that returns such a relation reads it first, or throws HV00N. Those with "Listed"
 * in their names return a {@linkplain Relation#isPlaceholder placeholder} instead.
 */
public final class CatalogSnapshot implements Catalog {
  public static final long PG_CATALOG_OID = 11;

  private static final Logger LOGGER = LoggerFactory.getLogger(CatalogSnapshot.class);
  private static final long FIRST_USER_OID = 16_384;
  private static final int OID_BUCKET_COUNT = 500_000_000;

  private static final AtomicLong LAST_VERSION = new AtomicLong();

  private final long version;
  private final long connectorGeneration;
  private final List<Type> backendTypes;
  private final Map<String, List<Type>> backendTypesBySchema;
  private final List<String> backendNames;
  private final Map<String, Supplier<String>> undiscoveredBackends;
  private final Map<String, Long> schemaOids = new TreeMap<>();
  private final Map<List<String>, UnservedRelation> unservedRelations;
  private final Set<String> backendObjectNames;
  private final DefinitionLoader loader;

  /** The snapshot of the tables and configured views, if this one only adds created relations. */
  private final @Nullable CatalogSnapshot base;

  private final Map<String, Map<String, Relation>> relationsBySchema = new HashMap<>();
  private final Map<Long, Relation> relationsByOid = new LinkedHashMap<>();
  private final Map<Long, Relation> relationsByConstraintOid = new HashMap<>();
  private final ListMultimap<String, Relation> relationsByObjectName =
      ArrayListMultimap.create(0, 1);
  private final ListMultimap<RelationName, Relation> referencingTables =
      ArrayListMultimap.create(0, 1);
  private final ListMultimap<Long, Relation> tablesByEnumOid = ArrayListMultimap.create();
  private final Map<String, Set<RelationName>> viewsByOwner = new HashMap<>();
  private final Set<Long> usedOids = new HashSet<>();

  /** Creates a snapshot that holds all definitions. */
  public CatalogSnapshot(
      long connectorGeneration,
      List<String> backendNames,
      List<Discovery> discoveries,
      List<View> views,
      Map<String, Supplier<String>> undiscoveredBackends) {
    this(
        connectorGeneration,
        backendNames,
        discoveries,
        views,
        undiscoveredBackends,
        DefinitionLoader.createEmpty());
  }

  /**
   * Creates a snapshot of {@code discoveries} that {@link SchemaOwners} has restricted.
   *
   * @param undiscoveredBackends for each backend whose tables are unknown, the current reason
   */
  public CatalogSnapshot(
      long connectorGeneration,
      List<String> backendNames,
      List<Discovery> discoveries,
      List<View> views,
      Map<String, Supplier<String>> undiscoveredBackends,
      DefinitionLoader loader) {
    this.loader = loader;
    this.connectorGeneration = connectorGeneration;
    version = LAST_VERSION.incrementAndGet();
    this.backendNames = backendNames;
    this.undiscoveredBackends = undiscoveredBackends;
    base = null;
    unservedRelations = new LinkedHashMap<>();
    backendObjectNames = new HashSet<>();
    schemaOids.putAll(
        Map.of("pg_catalog", PG_CATALOG_OID, "public", 2200L, "information_schema", 13_000L));
    backendNames.forEach(this::addSchema);
    loader.getIndex().getSchemas().forEach(this::addSchema);
    for (Discovery discovery : discoveries) {
      backendObjectNames.addAll(discovery.objectNames());
      discovery.tables().forEach(table -> addRelation(table.schema(), table.name(), table, null));
      for (UnservedRelation relation : discovery.unservedRelations()) {
        unservedRelations.put(List.of(relation.schema(), relation.name()), relation);
      }
    }
    views.forEach(view -> addRelation(view.schema(), view.name(), null, view));
    backendTypes = collectBackendTypes(getRelations());
    backendTypesBySchema =
        Map.copyOf(
            Maps.transformValues(
                relationsBySchema, relations -> collectBackendTypes(relations.values())));
  }

  private CatalogSnapshot(CatalogSnapshot base) {
    this.base = base;
    loader = base.loader;
    version = LAST_VERSION.incrementAndGet();
    connectorGeneration = base.connectorGeneration;
    backendTypes = base.backendTypes;
    backendTypesBySchema = base.backendTypesBySchema;
    backendNames = base.backendNames;
    undiscoveredBackends = base.undiscoveredBackends;
    unservedRelations = base.unservedRelations;
    backendObjectNames = base.backendObjectNames;
    schemaOids.putAll(base.schemaOids);
  }

  /**
   * Returns this snapshot, which has no created relations, without the tables of some schemas.
   *
   * @param findOwner takes a backend and one of its schemas, and describes the schema's other owner
   */
  CatalogSnapshot withoutSchemas(BiFunction<String, String, @Nullable String> findOwner) {
    RelationIndex index = loader.getIndex().withoutSchemas(findOwner);
    List<Table> tables = new ArrayList<>();
    List<View> views = new ArrayList<>();
    List<UnservedRelation> excluded = new ArrayList<>();
    for (Relation relation : relationsByOid.values()) {
      if (!(relation.table() instanceof Table table)) {
        views.add(Objects.requireNonNull(relation.view()));
      } else if (findOwner.apply(table.backend(), table.schema()) instanceof String owner) {
        excluded.add(
            SchemaOwners.createUnservedRelation(
                table.backend(), ExposedName.getFrom(table), owner));
      } else {
        tables.add(table);
      }
    }
    if (index.getEntries().size() < loader.getIndex().getEntries().size()) {
      for (Entry entry : loader.getIndex().getEntries()) {
        if (findOwner.apply(entry.backend(), entry.getName().schema()) instanceof String owner) {
          excluded.add(
              SchemaOwners.createUnservedRelation(entry.backend(), entry.getName(), owner));
        }
      }
    }
    if (excluded.isEmpty()) {
      return this;
    }
    excluded.addAll(0, unservedRelations.values());
    return new CatalogSnapshot(
        connectorGeneration,
        backendNames,
        List.of(new Discovery(tables, excluded, backendObjectNames, List.of())),
        views,
        undiscoveredBackends,
        loader.restrictTo(index, source -> source.withoutSchemas(findOwner)));
  }

  /**
   * Returns this snapshot with {@code views} as its created views. A configured view hides one of
   * its name.
   */
  public CatalogSnapshot withCreatedViews(Collection<View> views) {
    if (base != null) {
      return base.withCreatedViews(views);
    }
    if (views.isEmpty()) {
      return this;
    }
    CatalogSnapshot derived = new CatalogSnapshot(this);
    for (View view :
        views.stream()
            .sorted(Comparator.comparing(View::schema).thenComparing(View::name))
            .toList()) {
      if (findListedRelation(view.schema(), view.name()) == null) {
        derived.addRelation(view.schema(), view.name(), null, view);
        derived
            .viewsByOwner
            .computeIfAbsent(Objects.requireNonNull(view.creation()).owner(), _ -> new HashSet<>())
            .add(new RelationName(view.schema(), view.name()));
      }
    }
    return derived;
  }

  /**
   * Returns this snapshot with {@code schemas} and {@code tables}, whose handles are {@link
   * Table.Created}. A relation that it already has hides one of its name.
   */
  public CatalogSnapshot withCreatedTables(List<Table> tables, Set<String> schemas) {
    CatalogSnapshot derived = new CatalogSnapshot(this);
    schemas.stream().sorted().forEach(derived::addSchema);
    for (Table table : tables) {
      if (findListedRelation(table.schema(), table.name()) == null) {
        derived.addRelation(table.schema(), table.name(), table, null);
        derived
            .viewsByOwner
            .computeIfAbsent(
                ((Table.Created) Objects.requireNonNull(table.handle())).getOwner(),
                owner -> new HashSet<>(getOwnedViews(owner)))
            .add(new RelationName(table.schema(), table.name()));
      }
    }
    return derived;
  }

  /** Returns the created views and tables of an account. */
  public Set<RelationName> getOwnedViews(String accountId) {
    Set<RelationName> owned = viewsByOwner.get(accountId);
    return owned != null ? owned : base == null ? Set.of() : base.getOwnedViews(accountId);
  }

  /**
   * Tests whether {@code schema} is a backend's or the system's, so that no view can be created in
   * it.
   */
  public boolean isReadOnlySchema(String schema) {
    if (base != null) {
      return base.isReadOnlySchema(schema);
    }
    return backendNames.contains(schema)
        || isUndiscovered(schema)
        || (schema.matches(ConfigurationLoader.RESERVED_SCHEMA_PATTERN)
            && !schema.equals(View.TEMPORARY_SCHEMA))
        || hasTables(schema);
  }

  public boolean hasTables(String schema) {
    return base == null
        ? loader.getIndex().getSchemas().contains(schema)
            || relationsBySchema.getOrDefault(schema, Map.of()).values().stream()
                .anyMatch(relation -> relation.table() != null)
        : base.hasTables(schema);
  }

  /** Derives an OID from a key that includes the kind of object. */
  public static long hashToOid(String key) {
    return FIRST_USER_OID + (long) OID_STEP * Math.floorMod(key.hashCode(), OID_BUCKET_COUNT);
  }

  @Override
  public long getVersion() {
    return version;
  }

  @Override
  public long getConnectorGeneration() {
    return connectorGeneration;
  }

  @Override
  public List<Type> getBackendTypes() {
    return getTypeSource().backendTypes;
  }

  @Override
  public List<Type> getBackendTypes(String schema) {
    return getTypeSource().backendTypesBySchema.getOrDefault(schema, List.of());
  }

  /** Returns a snapshot that also has the types of the definitions that this one has loaded. */
  private CatalogSnapshot getTypeSource() {
    return Objects.requireNonNullElse(
        loader.findLatestSource(), base == null ? this : base.getTypeSource());
  }

  private static List<Type> collectBackendTypes(Collection<Relation> relations) {
    return relations.stream()
        .map(Relation::table)
        .filter(Objects::nonNull)
        .flatMap(Table::streamBackendTypes)
        .collect(
            Collectors.toMap(
                Type::getCatalogOid, type -> type, (first, _) -> first, LinkedHashMap::new))
        .values()
        .stream()
        .toList();
  }

  @Override
  public boolean hasBackendObject(String name) {
    return backendObjectNames.contains(name);
  }

  @Override
  public boolean hasSchema(String schema) {
    return schemaOids.containsKey(schema) || findUndiscoveredBackend(schema) != null;
  }

  @Override
  public @Nullable Table findTable(String schema, String name) {
    Relation relation = findRelation(schema, name);
    if (relation != null) {
      return relation.table();
    }
    CatalogSnapshot source =
        findUnloaded(schema, name) instanceof Entry entry ? loader.loadEntry(entry) : this;
    UnservedRelation unserved = source.unservedRelations.get(List.of(schema, name));
    if (unserved != null) {
      throw new UnservedRelationException(unserved);
    }
    requireDiscovered(schema);
    return null;
  }

  /** Throws HV00N if {@code schema} may belong to a backend whose tables are unknown. */
  public void requireDiscovered(String schema) {
    Map.Entry<String, Supplier<String>> backend = findUndiscoveredBackend(schema);
    if (backend != null) {
      throw new BackendUnavailableException(backend.getKey(), backend.getValue().get(), null);
    }
  }

  @Override
  public @Nullable View findView(String schema, String name) {
    Relation relation = findLoadedRelation(schema, name);
    return relation == null ? null : relation.view();
  }

  @Override
  public RelationRow getRowType(String schema, String name) {
    RelationRow unlisted = new RelationRow(schema, name);
    return findRelation(schema, name) instanceof Relation relation
            && !relation.isSystemTable()
            && !relation.isPartition()
        ? new RelationRow(unlisted.name(), (int) relation.oid(), (int) relation.getRowArrayOid())
        : unlisted;
  }

  public @Nullable Relation findRelation(String schema, String name) {
    Relation relation = findLoadedRelation(schema, name);
    return relation == null && findUnloaded(schema, name) instanceof Entry entry
        ? loadRelation(entry)
        : relation;
  }

  public @Nullable Relation findListedRelation(String schema, String name) {
    Relation relation = findLoadedRelation(schema, name);
    return relation == null && findUnloaded(schema, name) instanceof Entry entry
        ? createPlaceholder(entry)
        : relation;
  }

  /** Finds a relation by its own OID, or by that of one of its indexes or constraints. */
  public @Nullable Relation findOwningRelation(long oid) {
    Relation relation = findListedOwner(oid);
    return relation == null ? null : loadDefinition(relation);
  }

  /** As {@link #findOwningRelation}. */
  public @Nullable Relation findListedOwner(long oid) {
    Relation relation = relationsByOid.get(oid < FIRST_USER_OID ? oid : oid - oid % OID_STEP);
    if (relation == null) {
      relation = relationsByConstraintOid.get(oid);
    }
    if (relation != null) {
      return relation;
    } else if (base != null) {
      return base.findListedOwner(oid);
    }
    return loader.getIndex().findByOid(oid) instanceof Entry entry && isUnloaded(entry)
        ? createPlaceholder(entry)
        : null;
  }

  /** Finds the relations that have {@code name} themselves, or in an index or a constraint. */
  public Stream<Relation> streamListedOwners(String name) {
    return Stream.concat(
        base == null
            ? streamPlaceholders(loader.getIndex().listByObjectName(name))
            : base.streamListedOwners(name),
        relationsByObjectName.get(name).stream());
  }

  /** Returns the table of each foreign key that refers to {@code target}. */
  public Stream<Relation> streamReferencingTables(Relation target) {
    if (base != null) {
      return base.streamReferencingTables(target);
    }
    List<Entry> entries =
        loader.getIndex().listReferencing(new ExposedName(target.schema(), target.name()));
    return Stream.concat(
        referencingTables.get(new RelationName(target.schema(), target.name())).stream(),
        loadDefinitions(streamPlaceholders(entries).toList()));
  }

  /** Tests, without any read, whether a foreign key may start or end in {@code table}. */
  public boolean mayHaveForeignKey(Relation table) {
    return !table.isPlaceholder() || loader.getIndex().hasForeignKey(getEntry(table));
  }

  /** Returns the table of each column whose type or element type is the enum with {@code oid}. */
  public List<Relation> getTablesWithEnum(long oid) {
    return Collections.unmodifiableList(getTypeSource().tablesByEnumOid.get(oid));
  }

  public @Nullable Long findIndexOid(String schema, String name) {
    return streamListedOwners(name)
        .filter(relation -> relation.schema().equals(schema))
        .flatMap(relation -> relation.findKey(name).stream())
        .map(Relation.Constraint::getIndexOid)
        .findFirst()
        .orElse(null);
  }

  /** Returns {@link #getRelations}, and the other tables that the system catalogs list. */
  public Stream<Relation> streamListedRelations() {
    return Stream.concat(
        getRelations().stream(), streamPlaceholders(loader.getIndex().getEntries()));
  }

  /** Returns {@code relation} with its definition, or null if it turns out not to be served. */
  public @Nullable Relation loadDefinition(Relation relation) {
    return relation.isPlaceholder()
        ? loader
            .loadWithReadAhead(getEntry(relation))
            .findLoadedRelation(relation.schema(), relation.name())
        : relation;
  }

  /** As {@link #loadDefinition}, with one read for all {@code relations} of a backend. */
  public Stream<Relation> loadDefinitions(List<Relation> relations) {
    loader.loadEntries(
        relations.stream().filter(Relation::isPlaceholder).map(this::getEntry).toList());
    return relations.stream().flatMap(relation -> Stream.ofNullable(loadDefinition(relation)));
  }

  /** Returns all views, and the tables whose definitions this snapshot holds. */
  public Collection<Relation> getRelations() {
    return base == null
        ? Collections.unmodifiableCollection(relationsByOid.values())
        : Stream.concat(base.getRelations().stream(), relationsByOid.values().stream()).toList();
  }

  public Collection<UnservedRelation> getUnservedRelations() {
    return Collections.unmodifiableCollection(unservedRelations.values());
  }

  /** Tests whether {@code schema} may belong to a backend whose tables are unknown. */
  public boolean isUndiscovered(String schema) {
    return findUndiscoveredBackend(schema) != null;
  }

  /** Returns the backend that makes {@code schema} {@linkplain #isUndiscovered undiscovered}. */
  public @Nullable String findUndiscoveredOwner(String schema) {
    Map.Entry<String, Supplier<String>> backend = findUndiscoveredBackend(schema);
    return backend == null ? null : backend.getKey();
  }

  public Map<String, Long> getSchemaOids() {
    return Collections.unmodifiableMap(schemaOids);
  }

  public List<String> getBackendNames() {
    return backendNames;
  }

  private @Nullable Relation findLoadedRelation(String schema, String name) {
    Relation relation = relationsBySchema.getOrDefault(schema, Map.of()).get(name);
    return relation != null || base == null ? relation : base.findLoadedRelation(schema, name);
  }

  private @Nullable Entry findUnloaded(String schema, String name) {
    return loader.getIndex().findByName(schema, name) instanceof Entry entry && isUnloaded(entry)
        ? entry
        : null;
  }

  private boolean isUnloaded(Entry entry) {
    ExposedName name = entry.getName();
    return findLoadedRelation(name.schema(), name.name()) == null && !loader.isUnserved(entry);
  }

  private Entry getEntry(Relation placeholder) {
    return Objects.requireNonNull(
        loader.getIndex().findByName(placeholder.schema(), placeholder.name()));
  }

  private @Nullable Relation loadRelation(Entry entry) {
    return loader
        .loadEntry(entry)
        .findLoadedRelation(entry.getName().schema(), entry.getName().name());
  }

  private Stream<Relation> streamPlaceholders(List<Entry> entries) {
    return entries.stream()
        .filter(entry -> !entry.relation().isHidden() && isUnloaded(entry))
        .map(this::createPlaceholder);
  }

  private Relation createPlaceholder(Entry entry) {
    return Relation.createPlaceholder(
        entry, Objects.requireNonNull(schemaOids.get(entry.getName().schema())));
  }

  /** A backend with several schemas exposes them as {@code BACKEND_SCHEMA}. */
  private Map.@Nullable Entry<String, Supplier<String>> findUndiscoveredBackend(String schema) {
    for (Map.Entry<String, Supplier<String>> backend : undiscoveredBackends.entrySet()) {
      if (schema.equals(backend.getKey())
          || (schema.startsWith(backend.getKey() + "_")
              && (!schemaOids.containsKey(schema) || hasLoadedTable(backend.getKey(), schema)))) {
        return backend;
      }
    }
    return null;
  }

  private boolean hasLoadedTable(String backend, String schema) {
    return base == null
        ? relationsBySchema.getOrDefault(schema, Map.of()).values().stream()
            .anyMatch(one -> one.table() instanceof Table table && table.backend().equals(backend))
        : base.hasLoadedTable(backend, schema);
  }

  private long addSchema(String schema) {
    return schemaOids.computeIfAbsent(schema, _ -> allocateOid("schema " + schema, null));
  }

  private void addRelation(String schema, String name, @Nullable Table table, @Nullable View view) {
    if ((table == null ? findListedRelation(schema, name) : findLoadedRelation(schema, name))
        != null) {
      UnservedRelation duplicate =
          new UnservedRelation(
              schema, name, "an earlier relation has its name, and is served instead");
      unservedRelations.put(List.of(schema, name), duplicate);
      LOGGER.warn("{}", duplicate.formatMessage());
      return;
    }
    long oid;
    if (table != null && table.handle() instanceof Table.FixedOid fixed) {
      oid = fixed.getOid();
    } else if (loader.getIndex().findByName(schema, name) instanceof Entry entry) {
      oid = entry.oid();
    } else {
      oid = allocateOid(Relation.formatOidKey(schema, name), null);
    }
    Relation relation =
        new Relation(
            oid,
            addSchema(schema),
            schema,
            name,
            table,
            view,
            table == null ? List.of() : createConstraints(table, oid));
    for (Relation.Constraint constraint : relation.constraints()) {
      relationsByConstraintOid.put(constraint.oid(), relation);
      relationsByConstraintOid.put(constraint.getIndexOid(), relation);
      relationsByObjectName.put(constraint.definition().name(), relation);
      if (constraint.definition().rule() instanceof TableConstraint.ForeignKey rule) {
        referencingTables.put(new RelationName(rule.schema(), rule.table()), relation);
      }
    }
    relationsBySchema.computeIfAbsent(schema, _ -> new HashMap<>()).put(name, relation);
    relationsByOid.put(oid, relation);
    relationsByObjectName.put(name, relation);
    if (table != null) {
      table
          .streamBackendTypes()
          .filter(type -> type.kind() == TypeKind.ENUM)
          .forEach(type -> tablesByEnumOid.put((long) type.getOid(), relation));
    }
  }

  private List<Relation.Constraint> createConstraints(Table table, long tableOid) {
    return TableDetails.listConstraints(table).stream()
        .map(
            constraint ->
                new Relation.Constraint(
                    constraint.rule() instanceof TableConstraint.PrimaryKey
                        ? tableOid + CONSTRAINT_OID_OFFSET
                        : allocateOid(
                                Relation.formatConstraintOidKey(
                                    table.schema(), table.name(), constraint.name()),
                                ExposedName.getFrom(table))
                            + CONSTRAINT_OID_OFFSET,
                    constraint))
        .toList();
  }

  private boolean isOidUsed(long oid) {
    return usedOids.contains(oid) || (base != null && base.isOidUsed(oid));
  }

  /** Avoids the OIDs that the index gives to other tables than {@code owner}. */
  private long allocateOid(String key, @Nullable ExposedName owner) {
    long oid = hashToOid(key);
    while ((base != null && base.isOidUsed(oid))
        || (loader.getIndex().findByOid(oid) instanceof Entry entry
            && !entry.getName().equals(owner))
        || !usedOids.add(oid)) {
      oid += OID_STEP;
    }
    return oid;
  }
}
