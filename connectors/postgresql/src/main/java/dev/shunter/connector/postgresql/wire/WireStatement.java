package dev.shunter.connector.postgresql.wire;

import dev.shunter.connector.sql.SqlStatement;
import dev.shunter.connector.sql.SqlStatement.Binding;
import dev.shunter.core.connector.FragmentArguments;
import dev.shunter.core.type.Type;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * A statement with its parameters' boxed values.
 *
 * @param isPrepared whether a connection keeps it for reuse, rather than have it planned afresh
 * @param typeOids the OIDs of the backend's own types, whose values are sent in text form
 */
public record WireStatement(
    String text,
    List<Type> parameterTypes,
    List<@Nullable Object> parameterValues,
    List<Type> resultTypes,
    boolean isPrepared,
    Map<Type, Integer> typeOids) {

  public WireStatement(
      String text,
      List<Type> parameterTypes,
      List<@Nullable Object> parameterValues,
      List<Type> resultTypes,
      boolean isPrepared) {
    this(text, parameterTypes, parameterValues, resultTypes, isPrepared, Map.of());
  }

  /** Creates a prepared statement without parameters. */
  public static WireStatement createPrepared(String text, Type... resultTypes) {
    return new WireStatement(text, List.of(), List.of(), List.of(resultTypes), true);
  }

  /** Reads the values of a generated statement's placeholders from {@code arguments}. */
  public static WireStatement bindStatement(SqlStatement statement, FragmentArguments arguments) {
    List<Type> types = new ArrayList<>(statement.bindings().size());
    List<@Nullable Object> values = new ArrayList<>(statement.bindings().size());
    for (Binding binding : statement.bindings()) {
      types.add(binding.type());
      values.add(binding.reader().apply(arguments));
    }
    return new WireStatement(statement.text(), types, values, statement.resultTypes(), true);
  }

  public WireStatement withoutPreparation() {
    return new WireStatement(text, parameterTypes, parameterValues, resultTypes, false, typeOids);
  }

  public WireStatement withTypeOids(Map<Type, Integer> newTypeOids) {
    return new WireStatement(
        text, parameterTypes, parameterValues, resultTypes, isPrepared, newTypeOids);
  }
}
