package dev.shunter.catalog;

import dev.shunter.core.catalog.Catalog;
import dev.shunter.core.catalog.TableColumn;
import dev.shunter.core.catalog.View;
import dev.shunter.core.concurrent.WorkMeter;
import dev.shunter.core.error.OversizedPlanningException;
import dev.shunter.core.error.SqlException;
import dev.shunter.core.error.SqlState;
import dev.shunter.core.text.Quoting;
import dev.shunter.sql.AnalysisContext;
import dev.shunter.sql.QueryTemplate;
import dev.shunter.sql.Statement;
import dev.shunter.sql.StatementText;
import dev.shunter.sql.analyzer.StatementAnalyzer;
import java.time.ZoneOffset;
import java.util.List;
import java.util.stream.IntStream;

/** The columns of a view, which follow from its definition and the current tables. */
public final class ViewColumns {
  private ViewColumns() {}

  /** Analyzes a view, or throws the {@code SqlException} that a query of it would get. */
  public static List<TableColumn> deriveColumns(
      StatementAnalyzer analyzer, Catalog catalog, View view) {
    return listColumns(analyzeView(analyzer, catalog, view));
  }

  static List<TableColumn> listColumns(QueryTemplate template) {
    return IntStream.range(0, template.getOutputNames().size())
        .mapToObj(
            index ->
                new TableColumn(
                    template.getOutputNames().get(index),
                    template.getOutputTypes().get(index),
                    true))
        .toList();
  }

  /** Returns the template of a query that reads all of {@code view}. */
  public static QueryTemplate analyzeView(StatementAnalyzer analyzer, Catalog catalog, View view) {
    return analyzeView(analyzer, catalog, view, false);
  }

  /** With {@code hasHiddenRows}, the query is that of a reader without grants on the tables. */
  public static QueryTemplate analyzeView(
      StatementAnalyzer analyzer, Catalog catalog, View view, boolean hasHiddenRows) {
    String text =
        "TABLE "
            + Quoting.quoteIdentifier(view.schema())
            + "."
            + Quoting.quoteIdentifier(view.name());
    AnalysisContext context =
        new AnalysisContext(catalog, List.of(), ZoneOffset.UTC, List.of(), _ -> hasHiddenRows);
    WorkMeter meter = WorkMeter.getCurrent();
    long initialByteCount = meter.getChargedByteCount();
    try {
      Statement.Query statement =
          (Statement.Query) analyzer.analyze(new StatementText(text), context);
      return statement.query().getTemplate();
    } catch (OversizedPlanningException error) {
      throw new SqlException(
          SqlState.PROGRAM_LIMIT_EXCEEDED,
          "the analysis of view %s.%s exceeds the memory limit of a query"
              .formatted(view.schema(), view.name()),
          error);
    } finally {
      // One statement can analyze every view, so the charges for tokens must not accumulate.
      meter.releaseBytes(meter.getChargedByteCount() - initialByteCount);
    }
  }
}
