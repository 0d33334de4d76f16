package dev.shunter.server.session;

import com.google.common.base.Suppliers;
import dev.shunter.access.UserDirectory;
import dev.shunter.catalog.CatalogSnapshot;
import dev.shunter.catalog.Relation;
import dev.shunter.catalog.backend.BackendDirectory;
import dev.shunter.catalog.backend.TableRefresher;
import dev.shunter.core.catalog.Table;
import dev.shunter.core.catalog.UnservedRelationException;
import dev.shunter.core.concurrent.WorkMeter;
import dev.shunter.core.connector.BackendUnavailableException;
import dev.shunter.core.connector.ExposedName;
import dev.shunter.core.connector.NativeQuery;
import dev.shunter.core.error.SqlException;
import dev.shunter.core.error.SqlState;
import dev.shunter.core.type.Type;
import dev.shunter.pgcatalog.CatalogCompleteness;
import dev.shunter.pgcatalog.node.NodeServices;
import dev.shunter.pgwire.Session.TransactionStatus;
import dev.shunter.sql.QueryTemplate;
import dev.shunter.sql.RelationName;
import dev.shunter.sql.RelationUse;
import dev.shunter.sql.Statement;
import dev.shunter.sql.StatementText;
import dev.shunter.sql.UndefinedColumnException;
import dev.shunter.sql.UndefinedRelationException;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.Supplier;
import java.util.regex.Pattern;
import java.util.stream.Stream;

/** Analyzes a session's statements, and updates the catalog where it may be outdated. */
final class SessionAnalysis {
  /** The errors that a change of a table, column or enum causes until its discovery. */
  private static final Set<SqlState> STALE_CATALOG_STATES =
      Set.of(
          SqlState.UNDEFINED_TABLE,
          SqlState.UNDEFINED_COLUMN,
          SqlState.AMBIGUOUS_COLUMN,
          SqlState.GROUPING_ERROR,
          SqlState.UNDEFINED_FUNCTION,
          SqlState.UNDEFINED_OBJECT,
          SqlState.DATATYPE_MISMATCH,
          SqlState.CANNOT_COERCE,
          SqlState.INVALID_COLUMN_REFERENCE,
          SqlState.INVALID_TEXT_REPRESENTATION);

  /** The SQLSTATE classes that no view causes: transactions, resources and interventions. */
  private static final Set<String> VIEW_INDEPENDENT_CLASSES = Set.of("25", "53", "57", "58");

  /** Identifies a repeated error. The message of an undefined column does not name its table. */
  private record ErrorKey(String message, List<RelationName> candidateTables) {}

  private final ClientSession session;
  private final NodeServices services;
  private volatile Supplier<Long> modelVersion = () -> 0L;

  SessionAnalysis(ClientSession session, NodeServices services) {
    this.session = session;
    this.services = services;
  }

  /** Makes the next {@link #updateViews} ask the cluster again. */
  void beginStatement() {
    modelVersion = Suppliers.memoize(services.engine()::readModelVersion);
  }

  /**
   * Activates every change of views and accounts that returned on any planner before the statement
   * began, or throws 57P03. Returns the model version. Callable from any thread.
   */
  long updateViews() {
    AtomicLong version = new AtomicLong();
    WorkMeter.getCurrent().runBlocking(() -> version.set(modelVersion.get()));
    session.user.requireAccount();
    return version.get();
  }

  /** Updates the views if outdated ones may have caused {@code error}, and returns if it did. */
  boolean updateViewsAfter(SqlException error) {
    if (error.getState() == SqlState.SYNTAX_ERROR
        || VIEW_INDEPENDENT_CLASSES.contains(error.getState().getCode().substring(0, 2))
        || session.getTransactionStatus() == TransactionStatus.FAILED) {
      return false;
    }
    updateViews();
    return true;
  }

  /**
   * Runs {@code action}, which analyzes {@code text}, and repeats it if it failed on an outdated
   * catalog: this planner may lag, and a backend may have changed since its discovery.
   */
  <T> T runWithCurrentCatalog(String text, Supplier<T> action) {
    Set<ErrorKey> errorKeys = new HashSet<>(0);
    while (true) {
      UserDirectory users = services.accounts().getUsers();
      long catalogVersion = session.views.getCatalog().getVersion();
      try {
        return action.get();
      } catch (SqlException error) {
        boolean isRepeated = !errorKeys.add(createErrorKey(error));
        if (!updateViewsAfter(error)) {
          throw addPermittedReason(error);
        }
        if (error instanceof BackendUnavailableException outage && waitForFirstRead(text, outage)) {
          continue;
        }
        if (isRepeated) {
          throw addPermittedReason(error);
        }
        if (STALE_CATALOG_STATES.contains(error.getState())) {
          discoverNames(text, error);
        }
        if (session.views.getCatalog().getVersion() == catalogVersion
            && users.equals(services.accounts().getUsers())) {
          throw addPermittedReason(error);
        }
      }
    }
  }

  private boolean waitForFirstRead(String text, BackendUnavailableException outage) {
    MentionedRelations mentions = findMentions(text);
    return getRefresher()
        .waitForFirstRead(
            outage.getBackend(), mentions.getNames(), mentions.findRequiredBackends());
  }

  /** Adds the reason why a relation is not served, if the user may read that relation. */
  SqlException addPermittedReason(SqlException error) {
    return error instanceof UnservedRelationException unserved
            && session
                .getUser()
                .canReadRelation(unserved.getRelation().schema(), unserved.getRelation().name())
        ? unserved.createDetailedError()
        : error;
  }

  private static ErrorKey createErrorKey(SqlException error) {
    List<Table> tables =
        error instanceof UndefinedColumnException undefined
            ? undefined.getCandidateTables()
            : List.of();
    return new ErrorKey(
        String.valueOf(error.getMessage()),
        tables.stream().map(table -> new RelationName(table.schema(), table.name())).toList());
  }

  private void discoverNames(String text, SqlException error) {
    if (error instanceof UndefinedColumnException undefined) {
      // A reader of a view needs no grant on its tables, and did not choose the column name.
      boolean isInReadableView =
          undefined.getEnclosingViews().stream()
              .anyMatch(view -> session.getUser().canReadRelation(view.schema(), view.name()));
      List<Table> readableTables =
          undefined.getCandidateTables().stream()
              .filter(
                  table ->
                      isInReadableView
                          || session.getUser().canReadRelation(table.schema(), table.name()))
              .distinct()
              .toList();
      getRefresher().searchColumn(readableTables, undefined.getColumnName());
    }
    Set<ExposedName> names = new HashSet<>(findMentions(text).getNames());
    if (error instanceof UndefinedRelationException undefined) {
      List<ExposedName> missingNames =
          undefined.getCandidateNames().stream()
              .map(name -> new ExposedName(name.schema(), name.name()))
              .toList();
      names.addAll(missingNames);
      getRefresher().refreshMissingRelations(names, missingNames);
    } else {
      getRefresher().refreshRelations(names);
    }
    if (error.getState() == SqlState.UNDEFINED_OBJECT) {
      getRefresher().pollBackends(names);
    }
  }

  /** Before a query lists tables, waits for the listings that are known to be outdated. */
  void refreshListings(QueryTemplate template) {
    for (Table table : template.getTables()) {
      if (CatalogCompleteness.isListing(table)) {
        getRefresher().refreshListings();
        return;
      }
    }
  }

  /** Reads the tables of a failed query again, and those of its enums and its name literals. */
  void refreshTables(QueryTemplate template, String text) {
    CatalogSnapshot catalog = session.views.getCatalog();
    Set<ExposedName> names = new HashSet<>();
    template.getTables().forEach(table -> names.add(ExposedName.getFrom(table)));
    for (Type type : template.getClientParameterTypes()) {
      MentionedRelations.streamEnumTables(type, catalog).forEach(names::add);
    }
    if (MentionedRelations.NAME_TYPES.matcher(text).find()) {
      names.addAll(findMentions(text).getNames());
    }
    getRefresher().refreshRelations(names);
  }

  /**
   * Discovers the new tables that precede a relation of {@code template} in the search path.
   * Returns false if there can be none.
   */
  boolean discoverShadowingTables(QueryTemplate template) {
    List<String> searchPath = session.getSearchPath();
    List<ExposedName> skippedNames = new ArrayList<>(0);
    for (RelationUse use : template.getRelationUses()) {
      String name = use.relation().name();
      int schemaIndex = searchPath.indexOf(use.relation().schema());
      if (schemaIndex > 0 && use.viewOwner() == null && hasUnqualifiedName(template, name)) {
        searchPath
            .subList(0, schemaIndex)
            .forEach(schema -> skippedNames.add(new ExposedName(schema, name)));
      }
    }
    if (skippedNames.isEmpty()) {
      return false;
    }
    getRefresher().discoverRelations(skippedNames);
    return true;
  }

  /** Over-approximates whether the text of {@code template} names a relation without a schema. */
  private static boolean hasUnqualifiedName(QueryTemplate template, String name) {
    String token = "\"?" + Pattern.quote(name.replace("\"", "\"\"")) + "\"?";
    return Pattern.compile("[ (]" + token + "(?:[ ,)]|$)")
        .matcher(template.getNormalizedText())
        .find();
  }

  /** Reads the current tables of the query of CREATE VIEW, whose analysis is permanent. */
  void discoverViewTables(StatementText text) {
    updateViews();
    discoverShadowingTables(analyzeTemplate(text));
    QueryTemplate cached = analyzeTemplate(text);
    if (dependsOnAllColumns(cached)) {
      getRefresher().requireCurrentTables(cached.getTables());
    } else {
      getRefresher().refreshTables(cached.getTables());
    }
  }

  QueryTemplate analyzeTemplate(StatementText text) {
    return ((Statement.Query) analyzeStatement(text)).query().getTemplate();
  }

  Statement analyzeStatement(StatementText text) {
    return runWithCurrentCatalog(
        text.getText(),
        () -> services.analyzer().analyze(text, session.createAnalysisContext(List.of())));
  }

  static List<String> listBackends(QueryTemplate template) {
    return Stream.concat(
            template.getTables().stream().map(Table::backend),
            template.getNativeQueries().stream().map(NativeQuery::backend))
        .distinct()
        .toList();
  }

  /** Tests whether {@code template} reads more than the tables of Shunter itself. */
  static boolean readsBackend(QueryTemplate template) {
    for (Table table : template.getTables()) {
      if (!table.backend().equals(BackendDirectory.SYSTEM_BACKEND)) {
        return true;
      }
    }
    return !template.getNativeQueries().isEmpty();
  }

  /** Over-approximates whether a query has a {@code *}, a whole row or a natural join. */
  private boolean dependsOnAllColumns(QueryTemplate template) {
    return template.hasNaturalJoin()
        || template.getRelationUses().stream()
            .anyMatch(
                use ->
                    use.viewOwner() == null
                        && session.findRelation(use.relation().schema(), use.relation().name())
                            instanceof Relation relation
                        && use.columnNames().size() == session.listColumns(relation).size());
  }

  private MentionedRelations findMentions(String text) {
    return MentionedRelations.parseText(text, session.getSearchPath(), session.views.getCatalog());
  }

  private TableRefresher getRefresher() {
    return services.backends().getRefresher();
  }
}
