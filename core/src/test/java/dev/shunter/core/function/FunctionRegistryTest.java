package dev.shunter.core.function;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.shunter.core.function.builtin.BuiltInFunctions;
import dev.shunter.core.type.Type;
import java.time.ZoneOffset;
import java.util.List;
import org.junit.jupiter.api.Test;

class FunctionRegistryTest {
  private static final FunctionRegistry BUILT_IN = BuiltInFunctions.getRegistry();

  @Test
  void extensionAddsFunctionsAndSharesBuiltInInstances() {
    FunctionRegistry extended =
        BUILT_IN.extend(
            definitions ->
                definitions.define(
                    "add_clock(int8) int8",
                    (Long value, EvaluationContext context) ->
                        value + context.transactionTimestamp()));
    Resolved<ScalarFunction> resolved = extended.resolveScalar("add_clock", List.of(Type.INTEGER));
    assertThat(resolved.argumentTypes()).containsExactly(Type.BIGINT);
    assertThat(resolved.function().getVolatility()).isEqualTo(Volatility.STABLE);
    assertThat(
            resolved
                .function()
                .apply(
                    new Object[] {1L}, new EvaluationContext(List.of(), ZoneOffset.UTC, 41, null)))
        .isEqualTo(42L);
    assertThat(BUILT_IN.isScalar("add_clock")).isFalse();
    assertThat(extended.resolveAggregate("sum", List.of(Type.createNumeric(12, 2))).function())
        .isSameAs(BUILT_IN.resolveAggregate("sum", List.of(Type.NUMERIC)).function());
  }

  @Test
  void resolutionErrorsNameTheCall() {
    assertThatThrownBy(() -> BUILT_IN.resolveScalar("round", List.of(Type.DOUBLE, Type.INTEGER)))
        .hasMessage("function round(double precision, integer) does not exist");
    assertThatThrownBy(() -> BUILT_IN.resolveScalar("+", List.of(Type.DATE, Type.UNKNOWN)))
        .hasMessage("operator is not unique: date + unknown");
  }
}
