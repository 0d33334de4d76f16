package dev.shunter.server.session;

import com.google.common.base.Suppliers;
import dev.shunter.access.UserDirectory;
import dev.shunter.catalog.Relation;
import dev.shunter.core.catalog.Table;
import dev.shunter.core.catalog.UnservedRelationException;
import dev.shunter.core.catalog.View;
import dev.shunter.core.concurrent.WorkMeter;
import dev.shunter.core.connector.BackendUnavailableException;
import dev.shunter.core.error.SqlException;
import dev.shunter.core.error.SqlState;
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
import java.util.Iterator;
import java.util.List;
import java.util.Locale;
import java.util.Set;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.Supplier;
import java.util.regex.Pattern;
import java.util.stream.Collectors;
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
        if (!errorKeys.add(createErrorKey(error)) || !updateViewsAfter(error)) {
          throw addPermittedReason(error);
        }
        if (STALE_CATALOG_STATES.contains(error.getState())) {
          discoverNames(text, error);
        } else if (error instanceof BackendUnavailableException) {
          services.backends().waitForFirstDiscoveries(findMentionedBackends(text));
        }
        if (session.views.getCatalog().getVersion() == catalogVersion
            && users.equals(services.accounts().getUsers())) {
          throw addPermittedReason(error);
        }
      }
    }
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
      services.backends().searchColumn(readableTables, undefined.getColumnName());
    }
    List<String> backends = findMentionedBackends(text);
    if (error instanceof UndefinedRelationException undefined) {
      services.backends().refreshMissingTables(backends, undefined.getCandidateNames());
    } else {
      services.backends().refreshTablesSpeculatively(backends);
    }
  }

  /**
   * Discovers the new tables that precede a relation of {@code template} in the search path.
   * Returns false if there can be none.
   */
  boolean discoverShadowingTables(QueryTemplate template) {
    List<String> searchPath = session.getSearchPath();
    List<RelationName> skippedNames = new ArrayList<>(0);
    for (RelationUse use : template.getRelationUses()) {
      String name = use.relation().name();
      int schemaIndex = searchPath.indexOf(use.relation().schema());
      if (schemaIndex > 0 && use.viewOwner() == null && hasUnqualifiedName(template, name)) {
        searchPath
            .subList(0, schemaIndex)
            .forEach(schema -> skippedNames.add(new RelationName(schema, name)));
      }
    }
    if (skippedNames.isEmpty()) {
      return false;
    }
    services.backends().discoverRelations(skippedNames);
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
    if (dependsOnAllColumns(cached, text.getText())) {
      services.backends().requireCurrentTables(listBackends(cached));
    } else {
      services.backends().refreshTablesSpeculatively(listBackends(cached));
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
    return template.getTables().stream().map(Table::backend).distinct().toList();
  }

  /** Over-approximates whether a query has a {@code *}, a whole row or a natural join. */
  private boolean dependsOnAllColumns(QueryTemplate template, String text) {
    return text.toLowerCase(Locale.ROOT).contains("natural")
        || template.getRelationUses().stream()
            .anyMatch(
                use ->
                    use.viewOwner() == null
                        && session.findRelation(use.relation().schema(), use.relation().name())
                            instanceof Relation relation
                        && use.columnNames().size() == session.listColumns(relation).size());
  }

  /**
   * Over-approximates the backends that a text names, also through views; an excess costs only a
   * discovery run.
   */
  private List<String> findMentionedBackends(String text) {
    List<View> otherViews =
        session.views.getCatalog().getRelations().stream()
            .flatMap(relation -> Stream.ofNullable(relation.view()))
            .collect(Collectors.toCollection(ArrayList::new));
    List<String> texts =
        new ArrayList<>(List.of(text.toLowerCase(Locale.ROOT) + session.getSearchPath()));
    for (int index = 0; index < texts.size(); index++) {
      String names = texts.get(index);
      for (Iterator<View> iterator = otherViews.iterator(); iterator.hasNext(); ) {
        View view = iterator.next();
        WorkMeter.chargeLoop(names.length());
        if (names.contains(view.name().toLowerCase(Locale.ROOT))) {
          iterator.remove();
          texts.add(view.toString().toLowerCase(Locale.ROOT));
        }
      }
    }
    return session.views.getCatalog().getBackendNames().stream()
        .filter(backend -> texts.stream().anyMatch(names -> names.contains(backend)))
        .toList();
  }
}
