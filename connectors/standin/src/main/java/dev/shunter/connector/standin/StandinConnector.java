package dev.shunter.connector.standin;

import dev.shunter.connector.postgresql.wire.Login;
import dev.shunter.connector.postgresql.wire.WireBackend;
import dev.shunter.connector.postgresql.wire.WireConnector;
import dev.shunter.connector.postgresql.wire.WireSession;
import dev.shunter.connector.postgresql.wire.WireSession.RunOptions;
import dev.shunter.connector.postgresql.wire.WireSession.WireFragment;
import dev.shunter.connector.postgresql.wire.WireStatement;
import dev.shunter.connector.sql.SqlStatement;
import dev.shunter.connector.sql.StatementGenerator;
import dev.shunter.connector.sql.network.Endpoint;
import dev.shunter.core.connector.CopySource;
import dev.shunter.core.connector.Discovery;
import dev.shunter.core.connector.FragmentArguments;
import dev.shunter.core.connector.RelationFilter;
import dev.shunter.core.plan.PlanNode;
import dev.shunter.core.plan.Plans;
import dev.shunter.core.plan.PreparedFragment;
import dev.shunter.core.type.Type;
import dev.shunter.core.vector.BatchSink;
import java.util.OptionalInt;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/** Access to a stand-in: DuckDB behind PostgreSQL's protocol, with a subset of the operators. */
final class StandinConnector extends WireConnector {
  private record Fragment(String backendName, PlanNode plan, String text) implements WireFragment {
    @Override
    public String getNativeText() {
      return text;
    }

    @Override
    public void executeIn(WireSession session, FragmentArguments arguments, BatchSink sink) {
      SqlStatement statement =
          StatementGenerator.generateOrReject(plan, new DuckDbDialect(arguments), backendName);
      session.runStatement(
          WireStatement.bindStatement(statement, arguments),
          new RunOptions(false, null, null),
          statement.adaptSink(sink));
    }
  }

  private volatile Set<String> capabilities = Set.of();

  StandinConnector(String backendName, Endpoint endpoint) {
    super(
        new WireBackend(
            backendName, new Login(endpoint, backendName, "shunter", null), new StandinEngine()));
  }

  @Override
  public Discovery discoverRelations(RelationFilter filter) {
    StandinCatalog catalog = new StandinCatalog(backend);
    capabilities = catalog.readCapabilities();
    return new Discovery(catalog.readTables());
  }

  @Override
  public @Nullable PreparedFragment prepareFragment(PlanNode fragment) {
    SqlStatement statement =
        isSupported(fragment)
            ? StatementGenerator.tryGenerate(fragment, new DuckDbDialect(null))
            : null;
    return statement == null ? null : new Fragment(backend.getName(), fragment, statement.text());
  }

  @Override
  public CopySource findCopySource() {
    return new StandinCopySource(backend);
  }

  @Override
  public OptionalInt readCoreCount() {
    return backend
        .queryRows(
            WireStatement.createPrepared("SELECT worker_count FROM standin.workers", Type.BIGINT))
        .stream()
        .mapToInt(row -> (int) row.getLong(0))
        .findFirst();
  }

  /** DuckDB cannot share a snapshot between connections. */
  @Override
  public boolean allowsConcurrentStatements() {
    return false;
  }

  private boolean isSupported(PlanNode node) {
    String capability =
        switch (node) {
          case PlanNode.Filter _ -> "filter";
          case PlanNode.Join _ -> "join";
          case PlanNode.Aggregate _ -> "aggregate";
          case PlanNode.Sort _ -> "sort";
          case PlanNode.Window _ -> "window";
          case PlanNode.Union _ -> "union";
          case PlanNode.SentTable _ -> "sent_table";
          default -> null;
        };
    return (capability == null || capabilities.contains(capability))
        && Plans.getChildren(node).stream().allMatch(this::isSupported);
  }
}
