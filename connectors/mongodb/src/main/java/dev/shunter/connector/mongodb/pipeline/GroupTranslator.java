package dev.shunter.connector.mongodb.pipeline;

import static dev.shunter.connector.mongodb.pipeline.Template.createCall;
import static dev.shunter.connector.mongodb.pipeline.Template.createDocument;
import static dev.shunter.connector.mongodb.pipeline.UnsupportedException.require;

import dev.shunter.connector.mongodb.schema.Field;
import dev.shunter.connector.mongodb.schema.Field.Encoding;
import dev.shunter.core.expression.Column;
import dev.shunter.core.number.Floats;
import dev.shunter.core.plan.AggregateCall;
import dev.shunter.core.plan.PlanNode.Aggregate;
import dev.shunter.core.type.Type;
import dev.shunter.core.type.TypeKind;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import org.bson.BsonDouble;

/** Translates one aggregation to a {@code $group} stage. */
final class GroupTranslator {

  /** Leaves a Decimal128 sum room for 10^10 rows. */
  private static final int MAXIMUM_SUMMED_PRECISION = 24;

  private static final int MAXIMUM_SUMMED_SCALE = 10;

  private final ExpressionTranslator input;
  private final Map<String, Template> specification = new LinkedHashMap<>();

  private GroupTranslator(ExpressionTranslator input) {
    this.input = input;
  }

  static void addAggregation(Pipeline pipeline, Aggregate aggregate) {
    GroupTranslator translator = new GroupTranslator(pipeline.createTranslator());
    Map<Column, Operand> outputs = translator.translateKeys(aggregate.keys());
    for (AggregateCall call : aggregate.calls()) {
      outputs.put(call.output(), translator.translateCall(call));
    }
    pipeline.addStage("$group", translator.specification);
    if (aggregate.keys().isEmpty()) {
      // $group yields nothing for no input, but $facet always yields one document.
      pipeline.addStage("$facet", createDocument("rows", List.of(createDocument("$limit", 1))));
      pipeline.addStage(
          "$replaceWith", createCall("$ifNull", createCall("$first", "$rows"), Map.of()));
    }
    pipeline.setColumns(outputs);
  }

  private Map<Column, Operand> translateKeys(List<Column> keys) {
    Map<Column, Operand> outputs = new LinkedHashMap<>();
    Map<String, Template> id = new LinkedHashMap<>();
    for (Column key : keys) {
      Operand operand = input.getColumn(key);
      require(operand.field().isComparable());
      String name = Pipeline.getPositionName(id.size());
      // Within a compound id, a missing field differs from null.
      boolean isCompound = keys.size() > 1;
      id.put(
          name,
          isCompound && operand.field().isNullable()
              ? createCall("$ifNull", operand.raw(), Template.NULL)
              : operand.raw());
      outputs.put(
          key, Operand.createStored(operand.field().withPath(isCompound ? "_id." + name : "_id")));
    }
    specification.put(
        "_id",
        switch (id.size()) {
          case 0 -> Template.NULL;
          case 1 -> id.values().iterator().next();
          default -> Template.create(id);
        });
    return outputs;
  }

  private Operand translateCall(AggregateCall call) {
    String name = call.function().getName();
    require(call.arguments().size() <= 1 && call.ordering().isEmpty());
    Operand argument =
        call.arguments().isEmpty()
            ? Operand.createComputed(Template.create(true), Type.BOOLEAN, false)
            : input.getColumn(call.arguments().getFirst());
    require(argument.field().isComparable());
    if (call.filter() != null) {
      Template isSelected = input.getColumn(call.filter()).getValue();
      argument =
          new Operand(
              createCall("$cond", isSelected, argument.raw(), Template.NULL),
              argument.field().withNulls(),
              false);
    }
    require(!call.isDistinct() || List.of("count", "min", "max").contains(name));
    return switch (name) {
      case "count" ->
          Operand.createComputed(
              call.isDistinct() ? countDistinctValues(argument) : countValues(argument),
              Type.BIGINT,
              false);
      case "min", "bool_and", "every" -> findExtremum("$min", argument);
      case "max", "bool_or" -> findExtremum("$max", argument);
      case "sum" -> {
        Template hasValues = createCall("$gt", countValues(argument), 0);
        Type type = call.output().type();
        yield Operand.createComputed(
            createCall("$cond", hasValues, sumValues(argument), Template.NULL),
            type.kind() == TypeKind.NUMERIC ? getDecimalSumType(argument) : type,
            true);
      }
      case "avg" -> averageValues(argument);
      default -> throw new UnsupportedException();
    };
  }

  private Template countValues(Operand argument) {
    Object increment =
        argument.field().isNullable() ? createCall("$cond", argument.testPresence(), 1, 0) : 1;
    return createCall("$ifNull", addAccumulator("$sum", increment), 0);
  }

  private Template countDistinctValues(Operand argument) {
    Template values = createCall("$ifNull", addAccumulator("$addToSet", argument.raw()), List.of());
    return createCall("$size", createCall("$setDifference", values, List.of(Template.NULL)));
  }

  private Template sumValues(Operand argument) {
    Template value = argument.getValue();
    if (argument.getType().kind() == TypeKind.DOUBLE) {
      return sumDoubles(argument);
    }
    if (argument.getType().kind() == TypeKind.NUMERIC && !hasSummableType(argument)) {
      Template addend =
          NumberFunctions.requireBounded(
              NumberFunctions.toExactDecimal(argument),
              MAXIMUM_SUMMED_PRECISION,
              MAXIMUM_SUMMED_SCALE);
      return NumberFunctions.requireExact(addAccumulator("$sum", addend));
    }
    return addAccumulator(
        "$sum",
        switch (argument.getType().kind()) {
          case SMALLINT, INTEGER -> createCall("$toLong", value);
          case BIGINT -> NumberFunctions.toExactDecimal(argument);
          case NUMERIC -> createCall("$toDecimal", value);
          default -> throw new UnsupportedException();
        });
  }

  /** {@code $sum} ignores an overflow, and starts from 0, so it is never -0. */
  private Template sumDoubles(Operand argument) {
    Template value = createCall("$toDouble", argument.getValue());
    Template isOtherValue =
        createCall(
            "$cond",
            createCall("$eq", value, 0),
            createCall("$ne", createCall("$toString", value), "-0"),
            argument.testPresence());
    return createCall(
        "$cond",
        addAccumulator("$max", isOtherValue),
        NumberFunctions.requireValue(
            addAccumulator("$sum", value),
            // The difference is NaN unless the sum is finite.
            sum -> createCall("$eq", createCall("$subtract", sum, sum), 0)),
        new BsonDouble(-0.0));
  }

  /** An exact average is divided in Shunter, because its scale follows PostgreSQL's rules. */
  private Operand averageValues(Operand argument) {
    if (argument.getType().kind() == TypeKind.DOUBLE) {
      // Unlike $avg, a sum and a count can be merged across the parts of a split command.
      Template count = countValues(argument);
      Template value =
          NumberFunctions.requireValue(
              createCall("$toDouble", argument.getValue()),
              each ->
                  createCall(
                      "$lte",
                      createCall("$abs", each),
                      new BsonDouble(Floats.SAFE_AVERAGE_MAGNITUDE)));
      Template mean = createCall("$divide", addAccumulator("$sum", value), count);
      return Operand.createComputed(
          createCall("$cond", createCall("$gt", count, 0), mean, Template.NULL), Type.DOUBLE, true);
    }
    return new Operand(
        Template.create(List.of(sumValues(argument), countValues(argument))),
        new Field("", "", "", getDecimalSumType(argument), Encoding.AVERAGE, true),
        false);
  }

  private Operand findExtremum(String operator, Operand argument) {
    Template result;
    if (argument.getType().kind() == TypeKind.DOUBLE) {
      // MongoDB sorts NaN first, so its minimum is NaN exactly if any value is.
      Template lowest = addAccumulator("$min", argument.raw());
      Template isNaN = NumberFunctions.testNaN(argument.raw());
      Template ofNumbers =
          addAccumulator(operator, createCall("$cond", isNaN, Template.NULL, argument.raw()));
      result =
          operator.equals("$min")
              ? createCall("$ifNull", ofNumbers, lowest)
              : createCall("$cond", NumberFunctions.testNaN(lowest), lowest, ofNumbers);
    } else {
      result = addAccumulator(operator, argument.raw());
    }
    return new Operand(result, argument.field().withNulls(), false);
  }

  /** A sum of values without a fixed scale carries its own. */
  private static Type getDecimalSumType(Operand argument) {
    Type type = argument.getType();
    if (type.kind() != TypeKind.NUMERIC) {
      return Type.createNumeric(NumberFunctions.DECIMAL_PRECISION, 0);
    }
    return hasSummableType(argument)
        ? Type.createNumeric(NumberFunctions.DECIMAL_PRECISION, type.scale())
        : Type.NUMERIC;
  }

  private static boolean hasSummableType(Operand argument) {
    int precision = argument.getType().precision();
    return precision != Type.UNCONSTRAINED && precision <= MAXIMUM_SUMMED_PRECISION;
  }

  /** Returns the accumulator's result, which is missing if there was no input at all. */
  private Template addAccumulator(String operator, Object value) {
    String name = "a" + specification.size();
    specification.put(name, createDocument(operator, value));
    return Template.create("$" + name);
  }
}
