package dev.shunter.planner.estimation;

import static org.assertj.core.api.Assertions.assertThat;

import dev.shunter.core.catalog.Table;
import dev.shunter.core.catalog.TableColumn;
import dev.shunter.core.expression.Expression;
import dev.shunter.core.expression.Expression.Parameter;
import dev.shunter.core.type.Type;
import dev.shunter.core.type.TypeKind;
import dev.shunter.core.vector.VectorBuilder;
import dev.shunter.model.Hashes;
import dev.shunter.model.Model;
import dev.shunter.model.ModelDelta;
import dev.shunter.model.TableStatistics;
import dev.shunter.planner.probe.ColumnSample;
import java.util.List;
import org.junit.jupiter.api.Test;

class ValueProfileTest {
  private static final double[] VALUES = {
    0,
    3,
    -1e18,
    1e18,
    Double.MIN_VALUE,
    Double.MAX_VALUE,
    -Double.MAX_VALUE,
    Double.NaN,
    Double.POSITIVE_INFINITY,
    Double.NEGATIVE_INFINITY
  };
  private static final ValueHasher HASHER = new ValueHasher(new byte[16]);
  private static final ColumnOrigin ORIGIN =
      ColumnOrigin.create(
          new Table(
              "b",
              "b",
              "t",
              List.of(new TableColumn("v", Type.DOUBLE, true)),
              List.of(),
              List.of(),
              null),
          0);

  @Test
  void selectivityIsFiniteForAllExtremeBoundsAndColumnRanges() {
    Expression first = new Parameter(0, Type.DOUBLE);
    Expression second = new Parameter(1, Type.DOUBLE);
    List<ValueProfile> profiles =
        List.of(
            new ValueProfile.Range(1, TypeKind.DOUBLE, ORIGIN, first, second),
            new ValueProfile.Range(1, TypeKind.DOUBLE, ORIGIN, first, null),
            new ValueProfile.Range(1, TypeKind.DOUBLE, ORIGIN, null, second),
            new ValueProfile.Membership(1, ORIGIN, first));
    for (double minimum : VALUES) {
      for (double maximum : VALUES) {
        Model model = createModel(minimum, maximum);
        for (double lower : VALUES) {
          for (double upper : VALUES) {
            EstimationContext estimation =
                new EstimationContext(model, List.of(lower, upper), HASHER);
            assertThat(profiles)
                .as("bounds %s and %s in %s to %s", lower, upper, minimum, maximum)
                .allMatch(profile -> Double.isFinite(profile.examineValues(estimation).logPrior()));
          }
        }
      }
    }
  }

  private static Model createModel(double minimum, double maximum) {
    ColumnSample sample = new ColumnSample(ORIGIN, HASHER, true);
    VectorBuilder values = new VectorBuilder(Type.DOUBLE, 2);
    values.appendDouble(minimum);
    values.appendDouble(maximum);
    sample.addValues(values.build(), 2);
    ModelDelta delta = ModelDelta.createEmpty();
    delta
        .tables()
        .put(
            Hashes.hashText("b.t"),
            new TableStatistics("b.t", 9, 0, 1, 9, 1, 1, List.of(sample.buildStatistics(9)), 1, 1));
    Model model = Model.EMPTY.applyDelta(delta);
    assertThat(model.tables().toMap()).hasSize(1);
    return model;
  }
}
