package dev.shunter.systemtest.semantics;

import dev.shunter.core.conversion.BinaryCodec;
import dev.shunter.core.conversion.TextCodec;
import dev.shunter.core.error.SqlState;
import dev.shunter.core.expression.ComparisonOperator;
import dev.shunter.core.expression.Expression;
import dev.shunter.core.expression.Expression.Cast;
import dev.shunter.core.expression.Expression.Coalesce;
import dev.shunter.core.expression.Expression.Comparison;
import dev.shunter.core.expression.Expression.Literal;
import dev.shunter.core.expression.evaluator.ExpressionCompiler;
import dev.shunter.core.function.EvaluationContext;
import dev.shunter.core.type.ByteOutput;
import dev.shunter.core.type.CoercionContext;
import dev.shunter.core.type.Type;
import dev.shunter.core.type.TypeCategory;
import dev.shunter.core.type.Types;
import dev.shunter.core.vector.Vector;
import dev.shunter.core.vector.VectorBuilder;
import java.util.ArrayList;
import java.util.List;
import java.util.Random;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/** Creates probes for input, output, casts, comparisons and common types. */
final class TypeProbes {
  static final List<Type> TYPES =
      Stream.of(
              "bool",
              "int2",
              "int4",
              "int8",
              "float4",
              "float8",
              "numeric",
              "text",
              "varchar",
              "bpchar",
              "name",
              "char",
              "date",
              "time",
              "timestamp",
              "timestamptz",
              "interval",
              "uuid",
              "bytea",
              "json",
              "jsonb",
              "oid",
              "citext",
              "inet",
              "cidr",
              "money",
              "int4range",
              "int8range",
              "numrange",
              "daterange",
              "tsrange",
              "tstzrange",
              "_int4",
              "_text",
              "_numeric")
          .map(Types::findByName)
          .toList();

  private static final List<Type> CONSTRAINED_TYPES =
      List.of(
          Type.createNumeric(5, 2),
          Type.createNumeric(20, 0),
          Type.createNumeric(2, 4),
          Type.createNumeric(30, 12),
          constrain(Type.VARCHAR, 3),
          constrain(Type.BPCHAR, 4),
          constrain(Type.TIME, 0),
          constrain(Type.TIMESTAMP, 2),
          constrain(Type.TIMESTAMPTZ, 0),
          constrain(Type.INTERVAL, 1),
          Type.createArray(Type.createNumeric(3, 1)));

  private TypeProbes() {}

  private static Type constrain(Type type, int precision) {
    return Types.applyModifiers(type, List.of(precision));
  }

  /**
   * Covers valid and malformed text with boxed and with vector output, and the binary form in both
   * directions.
   */
  static List<Probe> createCodecProbes() {
    List<Probe> probes = new ArrayList<>();
    for (Type type : TYPES) {
      for (String text : listInputTexts(type)) {
        Sample sample = new Sample(type, text);
        probes.add(
            new Probe(
                sample.formatSql(),
                context -> Probe.describe(type, sample.parse(context), context)));
        probes.add(
            new Probe(
                sample.formatSql(),
                context -> {
                  ByteOutput output = new ByteOutput();
                  TextCodec.write(
                      type, createVector(sample, context), 0, context.timeZone(), output);
                  return type + " [" + output + "]";
                }));
        probes.add(
            new Probe(
                getSendFunction(type) + sample.formatSql(),
                context -> {
                  ByteOutput output = new ByteOutput();
                  BinaryCodec.write(type, createVector(sample, context), 0, output);
                  return Probe.describe(
                      Type.BYTEA,
                      BinaryCodec.encode(type, BinaryCodec.decode(type, output.toByteArray())),
                      context);
                }));
      }
    }
    return probes;
  }

  /**
   * Covers the shortest output of floats with random bit patterns, and around powers of two and
   * ten.
   */
  static List<Probe> createFloatProbes() {
    Random random = new Random(Samples.SEED);
    List<Sample> samples = new ArrayList<>();
    for (int count = 0; count < 10 * Samples.COMBINATION_COUNT; count++) {
      samples.add(
          new Sample(Type.DOUBLE, Double.toString(Double.longBitsToDouble(random.nextLong()))));
      samples.add(new Sample(Type.DOUBLE, random.nextInt(1000) + "e" + random.nextInt(-30, 30)));
      samples.add(
          new Sample(Type.DOUBLE, Double.toString(Math.scalb(1.0, random.nextInt(-1074, 1024)))));
      samples.add(new Sample(Type.REAL, Float.toString(Float.intBitsToFloat(random.nextInt()))));
      samples.add(new Sample(Type.REAL, random.nextInt(10_000) + "e" + random.nextInt(-12, 12)));
    }
    return samples.stream()
        .map(
            sample ->
                new Probe(
                    sample.formatSql(),
                    context -> Probe.describe(sample.type(), sample.parse(context), context)))
        .toList();
  }

  private static Vector createVector(Sample sample, EvaluationContext context) {
    VectorBuilder builder = new VectorBuilder(sample.type(), 1);
    builder.appendValue(sample.parse(context));
    return builder.build();
  }

  private static String getSendFunction(Type type) {
    return switch (type.kind()) {
      case ARRAY -> "array_send";
      case MONEY -> "cash_send";
      case INT4RANGE, INT8RANGE, NUMRANGE, DATERANGE, TSRANGE, TSTZRANGE -> "range_send";
      case INET, CIDR, NUMERIC, DATE, TIME, TIMESTAMP, TIMESTAMPTZ, INTERVAL, UUID, JSON, JSONB ->
          type.kind().getCatalogName() + "_send";
      default -> type.kind().getCatalogName() + "send";
    };
  }

  static List<Probe> createCastProbes() {
    List<Probe> probes = new ArrayList<>();
    for (Type from : TYPES) {
      for (Type to : Stream.concat(TYPES.stream(), CONSTRAINED_TYPES.stream()).toList()) {
        if (List.of(from, to).contains(Type.BYTEA)
            && (Types.isInteger(from) || Types.isInteger(to))) {
          continue; // Not supported, as docs/functions.md states.
        }
        boolean isAllowed = Types.canCoerce(from, to, CoercionContext.EXPLICIT);
        for (Sample sample :
            isAllowed ? Samples.listValues(from) : List.of(new Sample(from, null))) {
          probes.add(createCastProbe(sample, to));
        }
      }
    }
    return probes;
  }

  /** Casts each type's valid and malformed input from text. */
  static List<Probe> createInputProbes() {
    return TYPES.stream()
        .flatMap(
            type ->
                listInputTexts(type).stream()
                    .map(text -> createCastProbe(new Sample(Type.TEXT, text), type)))
        .toList();
  }

  private static List<String> listInputTexts(Type type) {
    String key = Samples.getKey(type);
    return Stream.concat(Samples.getTexts(key).stream(), Samples.getTexts("input:" + key).stream())
        .toList();
  }

  static Probe createCastProbe(Sample sample, Type to) {
    return new Probe(
        sample.formatSql() + "::" + Types.formatName(to),
        List.of(sample),
        context -> {
          // The wrapper makes the cast go through the compiled evaluator and its kernels.
          Expression cast =
              new Coalesce(
                  List.of(new Cast(new Literal(sample.parse(context), sample.type()), to)), to);
          return Types.canCoerce(sample.type(), to, CoercionContext.EXPLICIT)
              ? Probe.describe(to, ExpressionCompiler.evaluateConstant(cast, context), context)
              : "error " + SqlState.CANNOT_COERCE.getCode();
        });
  }

  static List<Probe> createComparisonProbes() {
    List<Probe> probes = new ArrayList<>();
    for (Type left : TYPES) {
      for (Type right : TYPES) {
        List<Sample> nulls = List.of(new Sample(left, null), new Sample(right, null));
        probes.add(
            new Probe(
                "COALESCE("
                    + nulls.getFirst().formatSql()
                    + ", "
                    + nulls.getLast().formatSql()
                    + ")",
                context ->
                    Probe.describe(
                        Types.findCommonType(List.of(left, right), "COALESCE"), null, context)));
        boolean isRelated = TypeCategory.classify(left) == TypeCategory.classify(right);
        int limit = Samples.COMBINATION_COUNT * (left.equals(right) ? 5 : 1);
        for (List<Sample> operands :
            isRelated
                ? Samples.combine(
                    List.of(Samples.listValues(left), Samples.listValues(right)), limit)
                : List.of(nulls)) {
          probes.add(
              createComparisonProbe(
                  ComparisonOperator.values()[probes.size() % ComparisonOperator.values().length],
                  operands));
        }
      }
    }
    return probes;
  }

  /** Applies each comparison to the two zeros of floats, in both orders. */
  static List<Probe> createZeroComparisonProbes() {
    List<Sample> zeros = List.of(new Sample(Type.DOUBLE, "0"), new Sample(Type.DOUBLE, "-0"));
    return Stream.of(ComparisonOperator.values())
        .flatMap(
            operator ->
                Stream.of(zeros, zeros.reversed())
                    .map(operands -> createComparisonProbe(operator, operands)))
        .toList();
  }

  private static Probe createComparisonProbe(ComparisonOperator operator, List<Sample> operands) {
    return new Probe(
        "("
            + operands.getFirst().formatSql()
            + " "
            + operator.getSymbol()
            + " "
            + operands.getLast().formatSql()
            + ")",
        operands,
        context -> {
          List<Type> types =
              Types.resolveComparison(
                  operator.getSymbol(), operands.getFirst().type(), operands.getLast().type());
          List<Cast> casts =
              IntStream.range(0, 2)
                  .mapToObj(
                      index ->
                          new Cast(
                              new Literal(
                                  operands.get(index).parse(context), operands.get(index).type()),
                              types.get(index)))
                  .toList();
          return Probe.describe(
              Type.BOOLEAN,
              ExpressionCompiler.evaluateConstant(
                  new Comparison(operator, casts.getFirst(), casts.getLast()), context),
              context);
        });
  }
}
