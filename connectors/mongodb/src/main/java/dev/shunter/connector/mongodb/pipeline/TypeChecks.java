package dev.shunter.connector.mongodb.pipeline;

import static dev.shunter.connector.mongodb.pipeline.Template.createCall;
import static dev.shunter.connector.mongodb.pipeline.Template.createDocument;

import dev.shunter.connector.mongodb.codec.MismatchException;
import dev.shunter.connector.mongodb.schema.BsonTypes;
import dev.shunter.connector.mongodb.schema.Field;
import dev.shunter.core.type.Type;
import java.math.BigDecimal;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.bson.BsonDecimal128;
import org.bson.BsonDouble;
import org.bson.BsonNull;
import org.bson.BsonType;
import org.bson.BsonValue;
import org.bson.types.Decimal128;
import org.jspecify.annotations.Nullable;

/** Finds values that do not fit their column inside MongoDB, as the decoder does in Shunter. */
final class TypeChecks {
  private static final String MARKER = "shunter-mismatch:";

  /** Matches the error of a failed check; the groups are the field's number and the BSON type. */
  private static final Pattern FAILURE_PATTERN = Pattern.compile(MARKER + "(\\d+):(\\w+)");

  /** For each type whose mismatch can widen an inferred column, a value that does so. */
  private static final Map<String, BsonValue> REPRESENTATIVE_VALUES =
      Map.of(
          "null", BsonNull.VALUE,
          "double", new BsonDouble(0.5),
          "decimal", new BsonDecimal128(Decimal128.parse("0.5")));

  private static final List<BsonDouble> NON_FINITE_NUMBERS =
      List.of(
          new BsonDouble(Double.NaN),
          new BsonDouble(Double.POSITIVE_INFINITY),
          new BsonDouble(Double.NEGATIVE_INFINITY));

  private TypeChecks() {}

  /** Returns the mismatch that the failure of {@link #createValidation} reports, or else null. */
  static @Nullable MismatchException parseFailure(
      String backend, String errorMessage, List<Field> checkedFields) {
    Matcher matcher = FAILURE_PATTERN.matcher(errorMessage);
    if (!matcher.find()) {
      return null;
    }
    String typeName = matcher.group(2);
    Field field = checkedFields.get(Integer.parseInt(matcher.group(1)));
    return new MismatchException(backend, field, typeName, REPRESENTATIVE_VALUES.get(typeName));
  }

  /** Returns a query for the documents whose value does not fit {@code field}. */
  static Template selectMismatches(Field field) {
    return createCall("$nor", selectValid(findSuspectTypes(field), testFit(field)));
  }

  /**
   * Returns a query that passes every valid document and fails the command at any other. Of a field
   * that is not comparable only the parents are tested, since the decoder gets its value.
   *
   * @param checkedFields receives the fields, whose index there is their number in an error
   */
  static Template createValidation(List<Field> fields, List<Field> checkedFields) {
    List<Template> suspicions = new ArrayList<>();
    List<Template> checks = new ArrayList<>();
    for (Field field : fields) {
      Template typeName =
          createCall(
              "$cond",
              testParents(field),
              createCall("$type", Field.createExpression(field.path())),
              MismatchException.INVALID_PARENT);
      // MongoDB has no operator that raises an error, but a failed conversion quotes its input.
      Template failure =
          createCall(
              "$toInt", createCall("$concat", MARKER + checkedFields.size() + ":", typeName));
      checkedFields.add(field);
      suspicions.addAll(findSuspectTypes(field));
      checks.add(createCall("$cond", testFit(field), true, failure));
    }
    return selectValid(suspicions, Template.combine("$and", checks));
  }

  /** Returns a query for the documents in which {@code field} is NaN or infinite. */
  static Template selectNonFinite(Field field) {
    return field.hasLiteralName()
        ? createDocument("$expr", testNonFinite(field))
        : createDocument(field.path(), createDocument("$in", NON_FINITE_NUMBERS));
  }

  private static Template testNonFinite(Field field) {
    return createCall("$in", Field.createExpression(field.path()), NON_FINITE_NUMBERS);
  }

  /**
   * Returns a query that fails the command at a NaN or an infinity of the numeric {@code field}.
   * Aggregation expressions are exact only for finite numerics, so the query then runs with less
   * pushed.
   */
  static Template requireFinite(Field field) {
    return selectValid(
        List.of(selectNonFinite(field)),
        createCall("$toInt", createCall("$cond", testNonFinite(field), "not finite", "1")));
  }

  /** Tests whether MongoDB can find any mismatch of {@code field}. */
  static boolean isCheckable(Field field) {
    return field.isComparable() || field.path().contains(".");
  }

  /** Only the documents that match one of the cheap {@code suspicions} reach {@code check}. */
  private static Template selectValid(List<Template> suspicions, Template check) {
    // MongoDB evaluates a negation after the conditions' disjunctions, so only on their matches.
    Template isInvalid = createDocument("$expr", createCall("$not", check));
    return createCall("$nor", createCall("$and", createDocument("$or", suspicions), isInvalid));
  }

  /** Returns queries, of which every document with a mismatch in {@code field} matches one. */
  private static List<Template> findSuspectTypes(Field field) {
    if (field.hasLiteralName()) {
      return List.of(createDocument("$expr", true));
    }
    List<Template> queries = new ArrayList<>();
    if (field.isComparable()) {
      queries.add(selectOtherTypes(field.path(), field.getExactTypes()));
    }
    if (!field.isNullable()) {
      queries.add(createDocument(field.path(), Template.NULL));
    }
    listParents(field)
        .forEach(path -> queries.add(selectOtherTypes(path, Set.of(BsonType.DOCUMENT))));
    return queries;
  }

  private static Template selectOtherTypes(String path, Set<BsonType> types) {
    return createDocument(path, createDocument("$type", BsonTypes.listOtherNames(types)));
  }

  private static List<String> listParents(Field field) {
    String path = field.path();
    List<String> parents = new ArrayList<>();
    for (int end = path.indexOf('.'); end >= 0; end = path.indexOf('.', end + 1)) {
      parents.add(path.substring(0, end));
    }
    return parents;
  }

  private static Template testParents(Field field) {
    List<String> typeNames = List.of("object", "null", "missing");
    return createDocument(
        "$and",
        listParents(field).stream()
            .map(path -> createCall("$in", createCall("$type", "$" + path), typeNames))
            .toList());
  }

  private static Template testFit(Field field) {
    if (!field.isComparable()) {
      return testParents(field);
    }
    Template typeName = createCall("$type", Field.createExpression(field.path()));
    Template isNull = createCall("$in", typeName, List.of("null", "missing"));
    Template isAccepted =
        createCall("$in", typeName, BsonTypes.listNames(field.getAcceptedTypes()));
    return createCall(
        "$and",
        testParents(field),
        createCall("$cond", isAccepted, testRange(field), field.isNullable() ? isNull : false));
  }

  /** Tests a value of an accepted type. NaN sorts first, so it fails only a lower bound. */
  private static Template testRange(Field field) {
    BsonValue value = Field.createExpression(field.path());
    Type type = field.type();
    return switch (type.kind()) {
      case SMALLINT, INTEGER, BIGINT ->
          createCall(
              "$and",
              createCall("$eq", createCall("$trunc", value, 0), value),
              createCall("$gte", value, ~field.getMaximumInteger()),
              createCall("$lte", value, field.getMaximumInteger()));
      case DOUBLE -> createCall("$eq", createCall("$toDouble", value), value);
      case NUMERIC -> {
        if (type.precision() == Type.UNCONSTRAINED) {
          yield Template.create(true);
        }
        BigDecimal bound = BigDecimal.ONE.scaleByPowerOfTen(type.precision() - type.scale());
        yield createCall(
            "$and",
            createCall("$eq", createCall("$trunc", value, type.scale()), value),
            createCall(
                "$lt",
                createCall("$abs", createCall("$toDecimal", value)),
                new BsonDecimal128(new Decimal128(bound))));
      }
      case DATE ->
          createCall(
              "$eq",
              createCall("$mod", createCall("$toLong", value), Duration.ofDays(1).toMillis()),
              0);
      default -> Template.create(true);
    };
  }
}
