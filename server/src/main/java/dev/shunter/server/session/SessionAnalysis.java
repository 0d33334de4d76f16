package dev.shunter.server.session;

import dev.shunter.core.catalog.Table;
import dev.shunter.core.catalog.View;
import dev.shunter.core.concurrent.WorkMeter;
import dev.shunter.core.error.SqlException;
import dev.shunter.core.error.SqlState;
import dev.shunter.core.type.Type;
import dev.shunter.server.NodeServices;
import dev.shunter.server.catalog.Relation;
import dev.shunter.sql.AnalysisContext;
import dev.shunter.sql.QueryTemplate;
import dev.shunter.sql.Statement;
import dev.shunter.sql.StatementText;
import dev.shunter.sql.UndefinedColumnException;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.Iterator;
import java.util.List;
import java.util.Locale;
import java.util.Set;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/** Analyzes a session's statements, and updates the catalog where it may be outdated. */
final class SessionAnalysis {
  /** The errors that a new table, column, column type or enum label causes until its discovery. */
  private static final Set<SqlState> STALE_CATALOG_STATES =
      Set.of(
          SqlState.UNDEFINED_TABLE,
          SqlState.UNDEFINED_COLUMN,
          SqlState.UNDEFINED_FUNCTION,
          SqlState.UNDEFINED_OBJECT,
          SqlState.DATATYPE_MISMATCH,
          SqlState.CANNOT_COERCE,
          SqlState.INVALID_TEXT_REPRESENTATION);

  private final ClientSession session;
  private final NodeServices services;

  SessionAnalysis(ClientSession session, NodeServices services) {
    this.session = session;
    this.services = services;
  }

  /** A name that is missing from the catalog may have been created since the last discovery. */
  Statement analyzeStatement(StatementText text, List<Type> parameterTypes) {
    Set<String> errorMessages = new HashSet<>();
    while (true) {
      AnalysisContext context = session.createAnalysisContext(parameterTypes);
      try {
        return services.analyzer().analyze(text, context);
      } catch (SqlException error) {
        if (!STALE_CATALOG_STATES.contains(error.getState())
            || !errorMessages.add(String.valueOf(error.getMessage()))) {
          throw error;
        }
        if (error instanceof UndefinedColumnException undefined) {
          List<Table> readableTables =
              undefined.getCandidateTables().stream()
                  .filter(table -> session.getUser().canReadRelation(table.schema(), table.name()))
                  .distinct()
                  .toList();
          services.backends().searchColumn(readableTables, undefined.getColumnName());
        }
        services.backends().refreshTables(findMentionedBackends(text.getText()));
        if (services.cluster().isReady()) {
          // Activates the views that other planners have created.
          services.engine().readModelVersion();
        }
        if (session.getCatalog().getVersion() == context.catalog().getVersion()) {
          throw error;
        }
      }
    }
  }

  /** Analyzes the query of CREATE VIEW, whose result is permanent, with the current tables. */
  QueryTemplate analyzeViewQuery(StatementText text) {
    QueryTemplate cached = analyzeTemplate(text);
    if (dependsOnAllColumns(cached, text.getText())) {
      services.backends().requireCurrentTables(listBackends(cached));
    } else {
      services.backends().refreshTables(listBackends(cached));
    }
    return analyzeTemplate(text);
  }

  private QueryTemplate analyzeTemplate(StatementText text) {
    return ((Statement.Query) analyzeStatement(text, List.of())).query().getTemplate();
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
        session.getCatalog().getRelations().stream()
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
    return session.getCatalog().getBackendNames().stream()
        .filter(backend -> texts.stream().anyMatch(names -> names.contains(backend)))
        .toList();
  }
}
