package dev.shunter.connector.clickhouse.copy;

import static java.util.Objects.requireNonNull;

import dev.shunter.connector.clickhouse.snapshot.ChangeToken;
import dev.shunter.connector.clickhouse.snapshot.Source;
import dev.shunter.core.catalog.Table;
import dev.shunter.core.connector.FragmentArguments;
import dev.shunter.core.connector.StateSession;
import dev.shunter.core.connector.TableState;
import dev.shunter.core.plan.PlanNode;
import dev.shunter.core.plan.PreparedFragment;
import dev.shunter.core.vector.BatchSink;
import java.util.List;
import java.util.Map;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/** Runs one load of a table that needs FINAL, and whose rows thus depend on all of its parts. */
public final class TableLoadSession implements StateSession {
  private final Table table;
  private final PartLoader loader;
  private final Function<PreparedFragment, PlanNode> planGetter;
  private volatile @Nullable TableState state;

  public TableLoadSession(
      Table table, PartLoader loader, Function<PreparedFragment, PlanNode> planGetter) {
    this.table = table;
    this.loader = loader;
    this.planGetter = planGetter;
  }

  @Override
  public void executeFragment(
      PreparedFragment fragment, FragmentArguments arguments, BatchSink sink) {
    Source.Tracked parts = loader.table().getParts();
    Map<Source.Tracked, ChangeToken> tokens =
        loader.tokenReader().readTokens(List.of(parts), loader.runner());
    state = loader.table().findState(tokens);
    if (state != null) {
      loader.loadTable(planGetter.apply(fragment), requireNonNull(tokens.get(parts)), sink);
    }
  }

  @Override
  public Map<Table, TableState> readStates() {
    return state instanceof TableState loaded ? Map.of(table, loaded) : Map.of();
  }

  @Override
  public void cancel() {
    loader.runner().cancel();
  }

  @Override
  public void close() {
    cancel();
  }
}
