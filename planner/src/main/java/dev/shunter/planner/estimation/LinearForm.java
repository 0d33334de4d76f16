package dev.shunter.planner.estimation;

import dev.shunter.model.RowSample;
import dev.shunter.model.RowSample.Term;
import java.util.ArrayList;
import java.util.List;

/** A logarithm of a row count as a constant plus a linear combination of factors. */
final class LinearForm {
  private static final int MAXIMUM_TERM_COUNT = 24;
  private static final double NEGLIGIBLE_COEFFICIENT = 0.01;

  private final List<Term> terms = new ArrayList<>();
  private final EstimationContext estimation;
  private double constant;

  LinearForm(EstimationContext estimation) {
    this.estimation = estimation;
  }

  EstimationContext getEstimationContext() {
    return estimation;
  }

  void addConstant(double value) {
    constant += value;
  }

  void addTerm(Term term, double coefficient) {
    double total = coefficient;
    for (int index = 0; index < terms.size(); index++) {
      if (terms.get(index).key() == term.key()) {
        total += terms.remove(index).coefficient();
        break;
      }
    }
    if (terms.size() == MAXIMUM_TERM_COUNT) {
      constant += total * estimation.getLogFactor(term);
    } else if (Math.abs(total) > NEGLIGIBLE_COEFFICIENT) {
      terms.add(new Term(term.key(), (float) total, term.priorVariance(), term.isValueSpecific()));
    }
  }

  RowSample createSample(long rowCount, boolean isLowerBound) {
    return new RowSample((float) constant, terms, rowCount, isLowerBound);
  }
}
