package dev.shunter.server.session;

import com.google.common.collect.Maps;
import dev.shunter.access.GrantCheck;
import dev.shunter.access.User;
import dev.shunter.access.UserDirectory;
import dev.shunter.access.view.SessionViews;
import dev.shunter.catalog.Relation;
import dev.shunter.catalog.ViewColumns;
import dev.shunter.cluster.Protocol;
import dev.shunter.core.catalog.LongColumnNames;
import dev.shunter.core.catalog.Table;
import dev.shunter.core.catalog.TableColumn;
import dev.shunter.core.catalog.View;
import dev.shunter.core.connector.InferredSchema;
import dev.shunter.core.error.SqlException;
import dev.shunter.core.error.SqlState;
import dev.shunter.core.function.EvaluationContext;
import dev.shunter.core.inference.InferredColumns;
import dev.shunter.core.inference.InferredTypes;
import dev.shunter.core.type.Type;
import dev.shunter.core.type.TypeDefinition.RelationRow;
import dev.shunter.sql.QueryTemplate;
import dev.shunter.sql.RelationName;
import dev.shunter.sql.RelationUse;
import dev.shunter.sql.Statement;
import dev.shunter.tables.DefinitionCommands;
import dev.shunter.tables.MaterializedViews;
import dev.shunter.tables.TableSession;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Runs one CREATE VIEW, ALTER VIEW or DROP VIEW. After an error, the caller restores the state of
 * the session's views.
 */
public final class ViewCommands {
  private final TableSession session;
  private final SessionViews views;
  private final Map<RelationName, View> seenViews;

  public ViewCommands(TableSession session, SessionViews views) {
    this.session = session;
    this.views = views;
    seenViews = views.listViews();
  }

  /** Creates the view of {@code command}, whose analyzed query is {@code template}. */
  public void createView(
      Statement.CreateView command, QueryTemplate template, EvaluationContext context) {
    List<RelationName> dependencies =
        template.getRelationUses().stream()
            .filter(use -> use.viewOwner() == null)
            .map(RelationUse::relation)
            .distinct()
            .toList();
    RelationName name =
        new RelationName(chooseSchema(command, dependencies), command.name().name());
    requireWritable(name, "CREATE VIEW");
    UserDirectory users = session.readUsers();
    GrantCheck.requireGrants(session.getUser(), template, session.getCatalog(), users);
    String owner = session.getUser().accountId();
    Map<String, String> comments = Map.of();
    List<String> previousNames = List.of();
    List<TableColumn> previousColumns = List.of();
    if (session.getCatalog().findRelation(name.schema(), name.name())
        instanceof Relation previous) {
      if (!command.isReplacing()) {
        throw new SqlException(
            SqlState.DUPLICATE_TABLE, "relation \"" + name + "\" already exists");
      }
      String previousOwner = requireOwnership(name, previous.view());
      owner = users.findViewOwner(previousOwner) == null ? owner : previousOwner;
      previousNames =
          Objects.requireNonNull(Objects.requireNonNull(previous.view()).creation()).columnNames();
      previousColumns = session.requireColumns(previous);
      comments = previous.view().comments();
    }
    View view =
        new View(
            name.schema(),
            name.name(),
            command.query().getText(),
            new View.Creation(
                owner,
                nameColumns(command.columnNames(), template.getOutputNames()),
                session.getSearchPath(),
                Stream.concat(dependencies.stream(), streamRowRelations(dependencies, template))
                    .distinct()
                    .map(this::createDependency)
                    .toList(),
                context.timeZone().getId(),
                context.transactionTimestamp(),
                context.isDayFirst()),
            command.isSecurityBarrier(),
            comments);
    views.changeView(name, view, seenViews);
    requireSameColumns(
        previousNames,
        previousColumns,
        ViewColumns.deriveColumns(session.getServices().analyzer(), session.getCatalog(), view));
  }

  public void alterView(Statement.AlterView command) {
    if (findOwnedView(command.name(), command.isMissingAllowed()) instanceof View view) {
      RelationName name = new RelationName(view.schema(), view.name());
      requireWritable(name, "ALTER VIEW");
      views.changeView(name, view.withSecurityBarrier(command.isSecurityBarrier()), seenViews);
    }
  }

  public void dropViews(Statement.DropView command) {
    Set<RelationName> dropped = new HashSet<>();
    for (Statement.ViewName written : command.names()) {
      if (findOwnedView(written, command.isMissingAllowed()) instanceof View view) {
        dropped.add(new RelationName(view.schema(), view.name()));
      }
    }
    dropped.forEach(name -> requireWritable(name, "DROP VIEW"));
    dropDependents(dropped, command.isCascading());
    views.changeViews(Maps.toMap(dropped, _ -> Optional.empty()), seenViews);
  }

  /** Drops views and tables, or throws 42501 unless the user owns each. */
  void dropRelations(List<Relation> relations, boolean isCascading) {
    Set<RelationName> names = new HashSet<>();
    Map<RelationName, Optional<View>> droppedViews = new HashMap<>();
    for (Relation relation : relations) {
      RelationName name = new RelationName(relation.schema(), relation.name());
      names.add(name);
      if (relation.view() == null) {
        new DefinitionCommands(session)
            .removeTable(
                new Statement.ViewName(name.schema(), name.name()), relation.isMaterializedView());
      } else {
        requireOwnership(name, relation.view());
        droppedViews.put(name, Optional.empty());
      }
    }
    dropDependents(names, isCascading);
    views.changeViews(droppedViews, seenViews);
  }

  private void requireWritable(RelationName name, String command) {
    if (!SessionViews.isTemporary(name)) {
      session.requireWritableTransaction(command);
    }
  }

  /** Drops the views that depend on {@code names}, or throws 2BP01 unless {@code isCascading}. */
  void dropDependents(Set<RelationName> names, boolean isCascading) {
    Set<RelationName> dropped = new HashSet<>(names);
    for (List<RelationName> dependents = findDependents(dropped);
        !dependents.isEmpty();
        dependents = findDependents(dropped)) {
      if (!isCascading) {
        throw new SqlException(
                SqlState.DEPENDENT_OBJECTS_STILL_EXIST,
                "cannot drop a relation that view \"" + dependents.getFirst() + "\" depends on")
            .withHint("Use DROP ... CASCADE to drop the dependent objects too.");
      }
      dependents.forEach(name -> session.addWarning("drop cascades to view " + name));
      dependents.stream()
          .filter(seenViews::containsKey)
          .forEach(name -> views.changeView(name, null, seenViews));
      new MaterializedViews(session).dropViews(dependents);
      dropped.addAll(dependents);
    }
  }

  /** Returns a view as it was when this command began. */
  @Nullable View findSeenView(RelationName name) {
    return seenViews.get(name);
  }

  /** Stores or, if {@code view} is null, drops a view without any check of rights. */
  void putView(RelationName name, @Nullable View view) {
    views.changeView(name, view, seenViews);
  }

  /** Returns null if {@code written} does not exist and {@code isMissingAllowed}. */
  @Nullable View findOwnedView(Statement.ViewName written, boolean isMissingAllowed) {
    if (session.findRelation(written.schema(), written.name()) instanceof Relation relation) {
      RelationName name = new RelationName(relation.schema(), relation.name());
      // A created view can be hidden by a table or a configured view that came later.
      View view = seenViews.getOrDefault(name, relation.view());
      requireOwnership(name, view);
      return view;
    }
    if (!isMissingAllowed) {
      throw new SqlException(SqlState.UNDEFINED_TABLE, "view \"" + written + "\" does not exist");
    }
    return null;
  }

  /** Returns the other views and materialized views that name one of {@code names}. */
  List<RelationName> findDependents(Set<RelationName> names) {
    return Stream.concat(
            new MaterializedViews(session).streamDependents(names),
            seenViews.entrySet().stream()
                .filter(
                    entry ->
                        !names.contains(entry.getKey())
                            && SessionViews.streamDependencies(entry.getValue())
                                .anyMatch(names::contains))
                .map(Map.Entry::getKey))
        .toList();
  }

  private String chooseSchema(Statement.CreateView command, List<RelationName> dependencies) {
    String schema = command.name().schema();
    if (command.isTemporary() || dependencies.stream().anyMatch(SessionViews::isTemporary)) {
      if (schema != null && !schema.equals(View.TEMPORARY_SCHEMA)) {
        throw new SqlException(
            SqlState.INVALID_TABLE_DEFINITION,
            "cannot create temporary relation in non-temporary schema");
      }
      return View.TEMPORARY_SCHEMA;
    }
    return requireCreationSchema(schema);
  }

  /** Returns the schema of a new relation, or throws unless the user may create one in it. */
  String requireCreationSchema(@Nullable String writtenSchema) {
    String schema = findCreationSchema(writtenSchema);
    requireCreatePrivilege(schema);
    return schema;
  }

  private String findCreationSchema(@Nullable String schema) {
    // A schema exists once it has a relation, but that of "$user" is never created implicitly.
    return schema != null
        ? schema
        : session.getSearchPath().stream()
            .filter(
                listed ->
                    session.getCatalog().hasSchema(listed)
                        || !listed.equals(session.getUser().name()))
            .findFirst()
            .orElseThrow(
                () ->
                    new SqlException(
                        SqlState.INVALID_SCHEMA_NAME, "no schema has been selected to create in"));
  }

  private void requireCreatePrivilege(String schema) {
    if (session.getCatalog().isReadOnlySchema(schema)) {
      throw new SqlException(
              SqlState.READ_ONLY_SQL_TRANSACTION,
              "cannot change schema \""
                  + schema
                  + "\", which belongs to a backend or to the system")
          .withHint("Qualify the name with another schema, or add TEMPORARY.");
    }
    if (!session.getUser().canCreateIn(schema)) {
      throw new SqlException(
              SqlState.INSUFFICIENT_PRIVILEGE, "permission denied for schema " + schema)
          .withHint(
              "It needs the grant \""
                  + schema
                  + User.CREATE_GRANT_SUFFIX
                  + "\". Everyone may create temporary views and tables.");
    }
  }

  /** Returns the owner of {@code view}, which is null if {@code name} is a table. */
  private String requireOwnership(RelationName name, @Nullable View view) {
    if (view == null) {
      throw new SqlException(
          SqlState.WRONG_OBJECT_TYPE, "\"" + name + "\" is not a view of Shunter");
    }
    if (view.creation() == null) {
      throw new SqlException(
          SqlState.INSUFFICIENT_PRIVILEGE,
          "view \"" + name + "\" is defined in the configuration file");
    }
    String owner = view.creation().owner();
    if (!GrantCheck.hasOwnerRights(session.getUser(), owner, session.readUsers())) {
      throw new SqlException(SqlState.INSUFFICIENT_PRIVILEGE, "must be owner of view " + name);
    }
    return owner;
  }

  /**
   * Returns the relations whose whole rows occur in a column of {@code namedRelations}. The view
   * can expand such a row, so it stores their columns too.
   */
  private Stream<RelationName> streamRowRelations(
      List<RelationName> namedRelations, QueryTemplate template) {
    List<Type> columnTypes =
        namedRelations.stream()
            .flatMap(name -> listColumns(name).stream())
            .map(TableColumn::type)
            .toList();
    return Stream.concat(
            template.getTables().stream()
                .map(table -> new RelationName(table.schema(), table.name())),
            template.getNestedViews().stream()
                .map(view -> new RelationName(view.schema(), view.name())))
        .filter(name -> containsRow(columnTypes, new RelationRow(name.schema(), name.name())));
  }

  private static boolean containsRow(List<Type> types, RelationRow row) {
    return types.stream()
        .anyMatch(type -> row.equals(type.definition()) || containsRow(type.components(), row));
  }

  private View.Dependency createDependency(RelationName name) {
    Table table = session.getCatalog().findTable(name.schema(), name.name());
    return new View.Dependency(
        name.schema(),
        name.name(),
        listColumns(name).stream().map(TableColumn::name).toList(),
        table != null && table.handle() instanceof Table.Created created ? created.getId() : null,
        table != null
                && InferredSchema.findColumns(table) instanceof InferredColumns columns
                && session.getServices().catalogStore().supportsProtocol(Protocol.SAVED_TABLES)
            ? InferredTypes.listWideningTypes(columns)
            : null);
  }

  private List<TableColumn> listColumns(RelationName name) {
    Relation relation = session.findRelation(name.schema(), name.name());
    return relation == null ? List.of() : session.listColumns(relation);
  }

  private static List<String> nameColumns(List<String> givenNames, List<String> outputNames) {
    if (givenNames.size() > outputNames.size()) {
      throw new SqlException(
          SqlState.SYNTAX_ERROR, "CREATE VIEW specifies more column names than columns");
    }
    Set<String> names = new LinkedHashSet<>();
    for (int index = 0; index < outputNames.size(); index++) {
      String name = (index < givenNames.size() ? givenNames : outputNames).get(index);
      if (!names.add(name)) {
        throw new SqlException(
            SqlState.DUPLICATE_COLUMN, "column \"" + name + "\" specified more than once");
      }
    }
    return List.copyOf(names);
  }

  /** {@code previousColumns} is empty for a view that has become invalid. */
  private static void requireSameColumns(
      List<String> previousNames, List<TableColumn> previousColumns, List<TableColumn> columns) {
    Map<String, String> currentNames =
        LongColumnNames.findCurrentNames(
            previousNames,
            columns.stream().limit(previousNames.size()).map(TableColumn::name).toList());
    for (int index = 0; index < previousNames.size(); index++) {
      String name = previousNames.get(index);
      if (index >= columns.size()
          || !currentNames.getOrDefault(name, name).equals(columns.get(index).name())
          || (index < previousColumns.size()
              && !isSameType(previousColumns.get(index).type(), columns.get(index).type()))) {
        throw new SqlException(
                SqlState.INVALID_TABLE_DEFINITION,
                "cannot drop, rename or change the type of view column \"" + name + "\"")
            .withHint("Drop the view and create it again.");
      }
    }
  }

  /** A composite column of a recursive query has mixed field names, and no modifiers. */
  private static boolean isSameType(Type previous, Type current) {
    return (previous.containsMixedFieldNames() || current.containsMixedFieldNames())
        ? previous
            .withoutMixedFieldNames()
            .withoutModifiers()
            .equals(current.withoutMixedFieldNames().withoutModifiers())
        : previous.equals(current);
  }
}
