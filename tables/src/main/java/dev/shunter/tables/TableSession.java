package dev.shunter.tables;

import dev.shunter.access.User;
import dev.shunter.core.concurrent.CancellationToken;
import dev.shunter.core.function.EvaluationContext;
import dev.shunter.core.type.Type;
import dev.shunter.pgcatalog.SavedTableRow;
import dev.shunter.pgcatalog.SessionContext;
import dev.shunter.pgwire.ResultColumn;
import dev.shunter.sql.AnalysisContext;
import dev.shunter.sql.RelationName;
import java.util.List;
import java.util.Set;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/** A session as the commands on tables see it. */
public interface TableSession extends SessionContext, SavedTableRow.Source {
  SessionTables getTables();

  EvaluationContext getEvaluationContext();

  /** Returns the token of the running statement. */
  CancellationToken getCancellation();

  AnalysisContext createAnalysisContext(List<Type> parameterTypes);

  /** Returns the columns of the query {@code text}, or throws if the user may not run it. */
  List<ResultColumn> describeQuery(String text);

  /** Waits until this planner has every change that returned before the statement began. */
  void awaitCatalogChanges();

  /** Returns the schema of a new relation, or throws unless the user may create one in it. */
  String requireCreationSchema(@Nullable String writtenSchema);

  /** Throws 25006, which names {@code command}, in a read-only transaction. */
  void requireWritableTransaction(String command);

  /** Tests whether the server has opened this session for a scheduled refresh. */
  boolean isScheduled();

  /** Returns the later states of the current user, whatever role the session has by then. */
  Supplier<User> captureUser();

  /** Drops the views that depend on {@code names}, or throws 2BP01 unless {@code isCascading}. */
  void dropDependentViews(Set<RelationName> names, boolean isCascading);
}
