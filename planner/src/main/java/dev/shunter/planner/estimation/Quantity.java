package dev.shunter.planner.estimation;

import dev.shunter.core.concurrent.PlanningBudget;
import dev.shunter.model.RowSample;
import dev.shunter.model.RowSample.Term;
import dev.shunter.model.training.CardinalityTrainer;

/**
 * A row count or a selectivity as a formula over learned factors, in natural logarithms.
 *
 * <p>The search reads the value that the formula had when it was built. A cached plan keeps its
 * formulas, so that each execution can evaluate them for its own parameters and measurements, and
 * tell the trainer which factors produced an estimate. Immutable.
 */
public abstract sealed class Quantity {
  public static final Quantity ONE = createConstant(1);

  /** Keeps the product of many large inputs finite when it is converted to a float. */
  private static final double MAXIMUM_LOG_VALUE = 45;

  /** A larger operand becomes a constant, since each self-join doubles the size of a formula. */
  private static final int MAXIMUM_OPERAND_SIZE = 1000;

  /** Includes a share of the estimates and plan nodes that hold the quantity. */
  private static final int RETAINED_BYTE_COUNT = 80;

  private final double logValue;

  /** The number of nodes that an evaluation visits. */
  private final int size;

  private Quantity(double logValue) {
    this(logValue, 1);
  }

  private Quantity(double logValue, int size) {
    this.logValue = logValue;
    this.size = size;
    PlanningBudget.chargeBytes(RETAINED_BYTE_COUNT);
  }

  public static Quantity createConstant(double value) {
    return new Constant(Math.log(value));
  }

  /** Creates a learned correction whose prior is 1. */
  public static Quantity createFactor(
      EstimationContext estimation, long key, double priorDeviation) {
    return new Learned(
        estimation, new Term(key, 1, (float) (priorDeviation * priorDeviation), false));
  }

  static Quantity createValueDependent(EstimationContext estimation, ValueProfile profile) {
    return new ValueDependent(estimation, profile);
  }

  public static Quantity getMinimum(Quantity first, Quantity second) {
    return new Extreme(first.limitSize(), second.limitSize(), false);
  }

  public static Quantity getMaximum(Quantity first, Quantity second) {
    return new Extreme(first.limitSize(), second.limitSize(), true);
  }

  public Quantity multiply(Quantity other) {
    return multiplyByPower(other, 1);
  }

  public Quantity divide(Quantity other) {
    return multiplyByPower(other, -1);
  }

  public Quantity multiplyByPower(Quantity other, double exponent) {
    return other.equals(ONE) ? this : new Product(limitSize(), other.limitSize(), exponent);
  }

  private Quantity limitSize() {
    return size > MAXIMUM_OPERAND_SIZE ? new Constant(logValue) : this;
  }

  /** Returns this value with its factors hidden from training. */
  public Quantity freezeFactors() {
    return new Frozen(this);
  }

  /** Returns a quantity that takes the count source's count once an execution has measured it. */
  public Quantity attachCountSource(CountSource source) {
    return new Measured(this, source);
  }

  /** Returns the logarithm of the value at the time of the search. */
  public double getLogValue() {
    return logValue;
  }

  public double getValue() {
    return Math.exp(Math.min(logValue, MAXIMUM_LOG_VALUE));
  }

  public double evaluate(EstimationContext estimation) {
    return Math.exp(Math.min(evaluateLog(estimation), MAXIMUM_LOG_VALUE));
  }

  /** Creates the sample that trains this formula's factors toward {@code rowCount}. */
  public RowSample createSample(EstimationContext estimation, long rowCount, boolean isLowerBound) {
    LinearForm form = new LinearForm(estimation);
    addTo(form, 1);
    return form.createSample(rowCount, isLowerBound);
  }

  /** Returns the standard deviation of the logarithm of the count that an execution will have. */
  public double computeLogDeviation(EstimationContext estimation) {
    RowSample sample = createSample(estimation, Math.round(getValue()), false);
    return Math.sqrt(
        new CardinalityTrainer(estimation.model(), estimation.overrides(), 0)
            .predictVariance(sample));
  }

  abstract double evaluateLog(EstimationContext estimation);

  void addTo(LinearForm form, double coefficient) {
    form.addConstant(coefficient * evaluateLog(form.getEstimationContext()));
  }

  private static final class Constant extends Quantity {
    Constant(double logValue) {
      super(logValue);
    }

    @Override
    double evaluateLog(EstimationContext estimation) {
      return getLogValue();
    }
  }

  private static final class Learned extends Quantity {
    private final Term term;

    Learned(EstimationContext estimation, Term term) {
      super(estimation.getLogFactor(term));
      this.term = term;
    }

    @Override
    double evaluateLog(EstimationContext estimation) {
      return estimation.getLogFactor(term);
    }

    @Override
    void addTo(LinearForm form, double coefficient) {
      form.addTerm(term, coefficient);
    }
  }

  private static final class ValueDependent extends Quantity {
    private final ValueProfile profile;

    ValueDependent(EstimationContext estimation, ValueProfile profile) {
      super(profile.examineValues(estimation).evaluateLog(estimation));
      this.profile = profile;
    }

    @Override
    double evaluateLog(EstimationContext estimation) {
      return profile.examineValues(estimation).evaluateLog(estimation);
    }

    @Override
    void addTo(LinearForm form, double coefficient) {
      ValueProfile.Effect effect = profile.examineValues(form.getEstimationContext());
      form.addConstant(coefficient * effect.logPrior());
      if (effect.term() != null) {
        form.addTerm(effect.term(), coefficient);
      }
    }
  }

  private static final class Product extends Quantity {
    private final Quantity first;
    private final Quantity second;
    private final double exponent;

    Product(Quantity first, Quantity second, double exponent) {
      super(first.logValue + exponent * second.logValue, 1 + first.size + second.size);
      this.first = first;
      this.second = second;
      this.exponent = exponent;
    }

    @Override
    double evaluateLog(EstimationContext estimation) {
      return first.evaluateLog(estimation) + exponent * second.evaluateLog(estimation);
    }

    @Override
    void addTo(LinearForm form, double coefficient) {
      first.addTo(form, coefficient);
      second.addTo(form, coefficient * exponent);
    }
  }

  private static final class Extreme extends Quantity {
    private final Quantity first;
    private final Quantity second;
    private final boolean isMaximum;

    Extreme(Quantity first, Quantity second, boolean isMaximum) {
      super(select(first.logValue, second.logValue, isMaximum), 1 + first.size + second.size);
      this.first = first;
      this.second = second;
      this.isMaximum = isMaximum;
    }

    @Override
    double evaluateLog(EstimationContext estimation) {
      return select(first.evaluateLog(estimation), second.evaluateLog(estimation), isMaximum);
    }

    @Override
    void addTo(LinearForm form, double coefficient) {
      double firstValue = first.evaluateLog(form.getEstimationContext());
      double value = select(firstValue, second.evaluateLog(form.getEstimationContext()), isMaximum);
      (value == firstValue ? first : second).addTo(form, coefficient);
    }

    private static double select(double first, double second, boolean isMaximum) {
      return isMaximum ? Math.max(first, second) : Math.min(first, second);
    }
  }

  private static final class Frozen extends Quantity {
    private final Quantity quantity;

    Frozen(Quantity quantity) {
      super(quantity.logValue, 1 + quantity.size);
      this.quantity = quantity;
    }

    @Override
    double evaluateLog(EstimationContext estimation) {
      return quantity.evaluateLog(estimation);
    }
  }

  private static final class Measured extends Quantity {
    private final Quantity estimate;
    private final CountSource source;

    Measured(Quantity estimate, CountSource source) {
      super(estimate.logValue);
      this.estimate = estimate;
      this.source = source;
    }

    @Override
    double evaluateLog(EstimationContext estimation) {
      double count = estimation.measurements().applyAsDouble(source);
      return Double.isNaN(count) ? estimate.logValue : Math.log(Math.max(0.5, count));
    }
  }
}
