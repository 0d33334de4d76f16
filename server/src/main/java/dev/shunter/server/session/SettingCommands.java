package dev.shunter.server.session;

import dev.shunter.core.error.SqlException;
import dev.shunter.core.error.SqlState;
import dev.shunter.core.text.Quoting;
import dev.shunter.core.type.Type;
import dev.shunter.core.vector.Batch;
import dev.shunter.core.vector.BatchSource;
import dev.shunter.core.vector.BatchWriter;
import dev.shunter.pgcatalog.settings.Setting;
import dev.shunter.pgcatalog.settings.SettingDefinitions;
import dev.shunter.pgwire.ResultColumn;
import dev.shunter.pgwire.StatementResult;
import dev.shunter.sql.Statement;
import java.util.ArrayList;
import java.util.Iterator;
import java.util.List;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** SHOW, SET and RESET. */
final class SettingCommands {
  private record RowList(List<Batch> batches, long rowCount) implements BatchSource {
    @Override
    public long getRowCount() {
      return rowCount;
    }

    @Override
    public Iterator<Batch> readBatches() {
      return batches.iterator();
    }

    @Override
    public void close() {}
  }

  private SettingCommands() {}

  static List<ResultColumn> getColumns(Statement.Show show) {
    String name = show.name();
    if (name == null) {
      return Stream.of("name", "setting", "description")
          .map(column -> new ResultColumn(column, Type.TEXT))
          .toList();
    }
    Setting setting = SettingDefinitions.find(name);
    return List.of(
        new ResultColumn(
            setting == null ? name : setting.name(),
            name.equalsIgnoreCase(SettingDefinitions.MODEL_VERSION) ? Type.BIGINT : Type.TEXT));
  }

  static StatementResult showSetting(ClientSession session, Statement.Show show) {
    String name = show.name();
    List<List<Object>> rows = new ArrayList<>();
    if (name == null) {
      for (Setting setting : SettingDefinitions.getAll()) {
        rows.add(
            List.of(setting.name(), session.getSetting(setting.name()), setting.description()));
      }
    } else if (name.equalsIgnoreCase(SettingDefinitions.MODEL_VERSION)) {
      rows.add(List.of(session.readModelVersion()));
    } else {
      rows.add(List.of(session.getSetting(name)));
    }
    List<ResultColumn> columns = getColumns(show);
    return new StatementResult.Rows("SHOW", columns, createRowList(columns, rows));
  }

  static StatementResult setSetting(ClientSession session, Statement.SetSetting set) {
    List<String> values = set.values();
    if (set.name().equalsIgnoreCase(SettingDefinitions.SEARCH_PATH)) {
      values = values.stream().map(Quoting::quoteIdentifier).toList();
    } else if (values.size() > 1 && !set.name().equalsIgnoreCase(SettingDefinitions.DATE_STYLE)) {
      throw new SqlException(
          SqlState.INVALID_PARAMETER_VALUE, "SET " + set.name() + " takes only one argument");
    }
    assignSetting(
        session, set.name(), values.isEmpty() ? null : String.join(", ", values), set.isLocal());
    return new StatementResult.Command("SET");
  }

  static StatementResult resetSetting(ClientSession session, @Nullable String name) {
    if (name == null) {
      session.settings.resetAll();
    } else {
      assignSetting(session, name, null, false);
    }
    return new StatementResult.Command("RESET");
  }

  static StatementResult setTransaction(ClientSession session, Statement.SetTransaction set) {
    String isolationLevel = set.modes().isolationLevel();
    if (!set.isSessionDefault()) {
      session.transaction.applyModes(set.modes());
    } else {
      if (isolationLevel != null) {
        session.setSetting(SettingDefinitions.DEFAULT_ISOLATION, isolationLevel, false);
      }
      if (set.modes().isReadOnly() instanceof Boolean isReadOnly) {
        session.setSetting(SettingDefinitions.DEFAULT_READ_ONLY, isReadOnly.toString(), false);
      }
    }
    return new StatementResult.Command("SET");
  }

  private static void assignSetting(
      ClientSession session, String name, @Nullable String value, boolean isLocal) {
    if (name.equalsIgnoreCase(SettingDefinitions.ROLE)) {
      session.setRole(value, isLocal);
    } else {
      session.setSetting(name, value, isLocal);
    }
  }

  private static BatchSource createRowList(List<ResultColumn> columns, List<List<Object>> rows) {
    List<Batch> batches = new ArrayList<>(1);
    BatchWriter writer =
        new BatchWriter(columns.stream().map(ResultColumn::type).toList(), batches::add);
    for (List<Object> row : rows) {
      for (int column = 0; column < row.size(); column++) {
        writer.getColumn(column).appendValue(row.get(column));
      }
      writer.endRow();
    }
    writer.finish();
    return new RowList(batches, rows.size());
  }
}
