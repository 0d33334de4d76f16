package dev.shunter.sql.parameter;

import static java.util.Objects.requireNonNull;

import dev.shunter.core.error.SqlException;
import dev.shunter.core.error.SqlState;
import dev.shunter.core.expression.Expression;
import dev.shunter.core.expression.Expression.ArrayComparison;
import dev.shunter.core.expression.Expression.Cast;
import dev.shunter.core.expression.Expression.Comparison;
import dev.shunter.core.expression.Expression.Literal;
import dev.shunter.core.expression.Expression.Parameter;
import dev.shunter.core.expression.Expressions;
import dev.shunter.core.type.Type;
import dev.shunter.core.type.TypeKind;
import dev.shunter.core.type.Types;
import dev.shunter.sql.lexer.Fingerprint;
import dev.shunter.sql.lexer.LiteralClass;
import dev.shunter.sql.lexer.LiteralSlot;
import dev.shunter.sql.parameter.LiteralDependencies.SlotPair;
import dev.shunter.sql.parameter.ParameterSource.ClientValue;
import dev.shunter.sql.parameter.ParameterSource.DerivedValue;
import dev.shunter.sql.parameter.ParameterSource.NoValue;
import dev.shunter.sql.parameter.ParameterSource.SlotValue;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.Collection;
import java.util.HashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/**
 * Allocates the parameters of one template, and records what its plan assumes about the literals.
 *
 * <p>A slot counts as pinned unless it was requested as a parameter, so a literal that the parser
 * or the binder consumes in any other way can never be shared by mistake.
 */
public final class ParameterTable {
  private final List<LiteralSlot> slots;
  private final Map<Integer, Integer> slotsByOffset = new HashMap<>();
  private final List<ParameterSource> sources = new ArrayList<>();
  private final Map<ParameterSource, Integer> indexesBySource = new HashMap<>();
  private final BitSet parameterizedSlots = new BitSet();
  private final BitSet pinnedSlots = new BitSet();
  private final List<Expression> retainedValues = new ArrayList<>(0);
  private final Set<SlotPair> comparedSlots = new LinkedHashSet<>();
  private final int clientCount;

  public ParameterTable(Fingerprint fingerprint, List<Type> declaredTypes) {
    slots = fingerprint.slots();
    for (int slot = 0; slot < slots.size(); slot++) {
      slotsByOffset.put(slots.get(slot).offset(), slot);
    }
    clientCount = Math.max(fingerprint.highestParameter(), declaredTypes.size());
    for (int index = 0; index < clientCount; index++) {
      sources.add(
          new ClientValue(index < declaredTypes.size() ? declaredTypes.get(index) : Type.UNKNOWN));
    }
  }

  /** Returns {@code $number} with the type known so far, or null if there is no such parameter. */
  public @Nullable Parameter findClientParameter(int number) {
    return number >= 1
            && number <= clientCount
            && sources.get(number - 1) instanceof ClientValue(var type)
        ? new Parameter(number - 1, type)
        : null;
  }

  /** Returns the class of the slot that starts at {@code offset}, or null if none does. */
  public @Nullable LiteralClass findSlotClass(int offset) {
    Integer slot = slotsByOffset.get(offset);
    return slot == null ? null : slots.get(slot).literalClass();
  }

  /** Returns the parameter for the literal at {@code offset}. */
  public Parameter createLiteralParameter(int offset, Type type, boolean isNegated) {
    return addSource(new SlotValue(claimSlot(offset), type, isNegated, false), type);
  }

  /** Returns the array parameter for the IN list at {@code offset}. */
  public Parameter createListParameter(int offset, Type elementType) {
    return addSource(
        new SlotValue(claimSlot(offset), elementType, false, true), Type.createArray(elementType));
  }

  /** Gives {@code type} to a string literal or a client parameter whose type is unknown. */
  public Expression resolveUnknown(Parameter parameter, Type type) {
    ParameterSource source = sources.get(parameter.index());
    if (source instanceof SlotValue literal) {
      return addSource(new SlotValue(literal.slot(), type, false, false), type);
    }
    Type baseType = type.withoutModifiers();
    if (source instanceof ClientValue(var known)
        && known.kind() != TypeKind.UNKNOWN
        && !known.equals(baseType)) {
      throw new SqlException(
          SqlState.AMBIGUOUS_PARAMETER,
          "inconsistent types deduced for parameter $%d: %s versus %s"
              .formatted(parameter.index() + 1, known, baseType));
    }
    sources.set(parameter.index(), new ClientValue(baseType));
    Parameter resolved = new Parameter(parameter.index(), baseType);
    return baseType.equals(type) ? resolved : new Cast(resolved, type);
  }

  /** Returns {@code expression} with its literals made part of the template. */
  public Expression pinLiterals(Expression expression) {
    SlotValue source = findSlotValue(expression);
    if (source == null || source.isList()) {
      return Constants.foldLiterals(Expressions.mapChildren(expression, this::pinLiterals));
    }
    pinnedSlots.set(source.slot());
    String text = slots.get(source.slot()).texts().getFirst();
    return Constants.createFromText(source.isNegated() ? "-" + text : text, source.type());
  }

  /** Tests whether two expressions are the same, given the literals of the current text. */
  public boolean areEquivalent(Expression first, Expression second) {
    List<SlotPair> pairs = new ArrayList<>();
    if (!matchShapes(first, second, pairs)) {
      return false;
    }
    comparedSlots.addAll(pairs);
    return !new LiteralDependencies(List.of(), pairs).observeSlots(slots).contains(false);
  }

  /** Returns a literal or a parameter with the value of a constant {@code expression}. */
  public Expression deriveValue(Expression expression) {
    Expression folded = Constants.foldLiterals(expression);
    return Constants.isValue(folded) ? folded : addSource(new DerivedValue(folded), folded.type());
  }

  /** As {@link #deriveValue}, for a value that is needed although no expression of the plan is. */
  public Expression deriveRetainedValue(Expression expression) {
    retainedValues.add(deriveValue(expression));
    return retainedValues.getLast();
  }

  /** Returns the expression from which {@link #deriveValue} made {@code value}, or null. */
  public @Nullable Expression findDerivation(Expression value) {
    return value instanceof Parameter parameter
            && sources.get(parameter.index()) instanceof DerivedValue(var expression)
        ? expression
        : null;
  }

  /** Returns a parameter that an Apply sets for each of its left rows. */
  public Parameter createCorrelation(Type type) {
    sources.add(new NoValue());
    return new Parameter(sources.size() - 1, type);
  }

  public boolean isCorrelation(Expression expression) {
    return expression instanceof Parameter parameter
        && sources.get(parameter.index()) instanceof NoValue;
  }

  public LiteralDependencies getDependencies() {
    BitSet pinned = new BitSet();
    pinned.set(0, slots.size());
    pinned.andNot(parameterizedSlots);
    pinned.or(pinnedSlots);
    return new LiteralDependencies(pinned.stream().boxed().toList(), List.copyOf(comparedSlots));
  }

  /**
   * Creates the program for a plan with {@code expressions}. It skips the parameters that they do
   * not need, except that every typed string literal is validated, as PostgreSQL's parser does.
   */
  public ParameterProgram createProgram(Collection<Expression> expressions) {
    BitSet used = new BitSet();
    expressions.forEach(expression -> markUsed(expression, used));
    retainedValues.forEach(value -> markUsed(value, used));
    List<ParameterSource> program = new ArrayList<>(sources);
    for (int index = sources.size() - 1; index >= 0; index--) {
      ParameterSource source = sources.get(index);
      if (source instanceof ClientValue(var type) && type.kind() == TypeKind.UNKNOWN) {
        throw new SqlException(
            SqlState.INDETERMINATE_DATATYPE,
            "could not determine data type of parameter $" + (index + 1));
      }
      if (source instanceof DerivedValue(var expression) && used.get(index)) {
        markUsed(expression, used);
      } else if (index >= clientCount && !used.get(index) && !needsValidation(source)) {
        program.set(index, new NoValue());
      }
    }
    return new ParameterProgram(program);
  }

  private boolean needsValidation(ParameterSource source) {
    return source instanceof SlotValue literal
        && slots.get(literal.slot()).literalClass() == LiteralClass.STRING
        && literal.type().kind() != TypeKind.UNKNOWN
        && !Types.isString(literal.type());
  }

  private static void markUsed(Expression expression, BitSet used) {
    Expressions.visitAll(
        expression,
        node -> {
          if (node instanceof Parameter parameter) {
            used.set(parameter.index());
          }
        });
  }

  /** Compares two expressions, and adds to {@code pairs} the slots that must hold equal values. */
  private boolean matchShapes(Expression first, Expression second, List<SlotPair> pairs) {
    if (!first.type().equals(second.type())) {
      return false;
    }
    if (first instanceof ArrayComparison list && second instanceof Comparison comparison) {
      return matchSingletonList(list, comparison, pairs);
    }
    if (first instanceof Comparison comparison && second instanceof ArrayComparison list) {
      return matchSingletonList(list, comparison, pairs);
    }
    if (first.getClass() != second.getClass()) {
      boolean hasPinnedSide = first instanceof Literal || second instanceof Literal;
      return hasPinnedSide
          && !Constants.hasColumns(first)
          && !Constants.hasColumns(second)
          && pinLiterals(first).equals(pinLiterals(second));
    }
    SlotValue firstSlot = findSlotValue(first);
    SlotValue secondSlot = findSlotValue(second);
    if (firstSlot != null && secondSlot != null && firstSlot.slot() != secondSlot.slot()) {
      if (areSpellingsOfOneValue(firstSlot, secondSlot)) {
        pinnedSlots.set(firstSlot.slot());
        pinnedSlots.set(secondSlot.slot());
      } else {
        pairs.add(new SlotPair(firstSlot.slot(), secondSlot.slot()));
      }
      return firstSlot.isNegated() == secondSlot.isNegated()
          && firstSlot.isList() == secondSlot.isList();
    }
    if (!removeChildren(first).equals(removeChildren(second))) {
      return false;
    }
    List<Expression> firstChildren = Expressions.getChildren(first);
    List<Expression> secondChildren = Expressions.getChildren(second);
    for (int index = 0; index < firstChildren.size(); index++) {
      if (!matchShapes(firstChildren.get(index), secondChildren.get(index), pairs)) {
        return false;
      }
    }
    return true;
  }

  /** As in PostgreSQL, {@code x IN (1)} is {@code x = 1}. */
  private boolean matchSingletonList(
      ArrayComparison list, Comparison comparison, List<SlotPair> pairs) {
    SlotValue source = findSlotValue(list.array());
    if (source == null
        || !source.isList()
        || list.operator() != comparison.operator()
        || Constants.hasColumns(comparison.right())
        || !matchShapes(list.value(), comparison.left(), pairs)) {
      return false;
    }
    pinnedSlots.set(source.slot());
    List<String> texts = slots.get(source.slot()).texts();
    return texts.size() == 1
        && Constants.createFromText(texts.getFirst(), source.type())
            .equals(pinLiterals(comparison.right()));
  }

  /** Tests whether two slots of one type have different texts but one value, as 1 and 01 do. */
  private boolean areSpellingsOfOneValue(SlotValue first, SlotValue second) {
    List<String> firstTexts = slots.get(first.slot()).texts();
    List<String> secondTexts = slots.get(second.slot()).texts();
    return !first.isList()
        && !second.isList()
        && !firstTexts.equals(secondTexts)
        && Constants.haveSameValue(firstTexts.getFirst(), secondTexts.getFirst(), first.type());
  }

  private static Expression removeChildren(Expression expression) {
    return Expressions.mapChildren(expression, _ -> Literal.TRUE);
  }

  private @Nullable SlotValue findSlotValue(Expression expression) {
    return expression instanceof Parameter parameter
            && sources.get(parameter.index()) instanceof SlotValue source
        ? source
        : null;
  }

  private int claimSlot(int offset) {
    int slot = requireNonNull(slotsByOffset.get(offset));
    parameterizedSlots.set(slot);
    return slot;
  }

  private Parameter addSource(ParameterSource source, Type type) {
    int index = indexesBySource.computeIfAbsent(source, _ -> sources.size());
    if (index == sources.size()) {
      sources.add(source);
    }
    return new Parameter(index, type);
  }
}
