package dev.shunter.core.function.builtin;

import java.util.Map;
import java.util.function.DoubleUnaryOperator;

/** Trigonometry in degrees, scaled so that the results at multiples of 30 and 45 are exact. */
final class DegreeFunctions {
  private static final double RADIANS_PER_DEGREE = Math.PI / 180;

  private DegreeFunctions() {}

  /** Returns the functions of one argument by name. Each yields NaN outside its domain. */
  static Map<String, DoubleUnaryOperator> listByName() {
    return Map.of(
        "sind", DegreeFunctions::computeSine,
        "cosd", DegreeFunctions::computeCosine,
        "tand",
            angle ->
                computeSine(angle) / computeCosine(angle) / (computeSine(45) / computeCosine(45))
                    + 0.0,
        "asind", value -> value < 0 ? -computeArcSine(-value) : computeArcSine(value),
        "acosd", value -> value < 0 ? 90 + computeArcSine(-value) : computeArcCosine(value));
  }

  /** Converts the result of an arc tangent. */
  static double convertToDegrees(double radians) {
    return radians / CMath.ATAN.applyAsDouble(1) * 45;
  }

  private static double computeSine(double angle) {
    double halfTurnAngle = foldToHalfTurn(angle);
    boolean isNegative = (angle % 360 < 0) != (Math.abs(angle % 360) > 180);
    double acuteAngle = halfTurnAngle > 90 ? 180 - halfTurnAngle : halfTurnAngle;
    double magnitude =
        acuteAngle <= 30 ? computeSineTo30(acuteAngle) : computeCosineTo60(90 - acuteAngle);
    return angle % 360 == 0 ? angle % 360 : isNegative ? -magnitude : magnitude;
  }

  private static double computeCosine(double angle) {
    double halfTurnAngle = foldToHalfTurn(angle);
    double acuteAngle = halfTurnAngle > 90 ? 180 - halfTurnAngle : halfTurnAngle;
    double magnitude =
        acuteAngle <= 60 ? computeCosineTo60(acuteAngle) : computeSineTo30(90 - acuteAngle);
    return halfTurnAngle > 90 ? -magnitude : magnitude;
  }

  private static double foldToHalfTurn(double angle) {
    double magnitude = Math.abs(angle % 360);
    return magnitude > 180 ? 360 - magnitude : magnitude;
  }

  private static double computeSineTo30(double angle) {
    return CMath.SIN.applyAsDouble(angle * RADIANS_PER_DEGREE)
        / CMath.SIN.applyAsDouble(30 * RADIANS_PER_DEGREE)
        / 2;
  }

  private static double computeCosineTo60(double angle) {
    return 1
        - (1 - CMath.COS.applyAsDouble(angle * RADIANS_PER_DEGREE))
            / (1 - CMath.COS.applyAsDouble(60 * RADIANS_PER_DEGREE))
            / 2;
  }

  private static double computeArcSine(double value) {
    return value <= 0.5
        ? CMath.ASIN.applyAsDouble(value) / CMath.ASIN.applyAsDouble(0.5) * 30
        : 90 - computeArcCosine(value);
  }

  private static double computeArcCosine(double value) {
    return value <= 0.5
        ? 90 - computeArcSine(value)
        : CMath.ACOS.applyAsDouble(value) / CMath.ACOS.applyAsDouble(0.5) * 60;
  }
}
