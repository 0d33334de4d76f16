package dev.shunter.sql.binder;

import com.ibm.icu.lang.UCharacter;
import com.ibm.icu.text.Collator;
import com.ibm.icu.text.RawCollationKey;
import com.ibm.icu.util.ULocale;
import dev.shunter.core.concurrent.WorkMeter;
import dev.shunter.core.expression.Expression;
import dev.shunter.core.function.EvaluationContext;
import dev.shunter.core.function.FailureMode;
import dev.shunter.core.function.ScalarFunction;
import dev.shunter.core.function.Volatility;
import dev.shunter.core.text.Texts;
import dev.shunter.core.type.Type;
import dev.shunter.core.type.TypeKind;
import java.util.HashMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import org.jspecify.annotations.Nullable;

/** A function of text, or of each element of an array, under an ICU collation. */
record IcuFunction(Operation operation, ULocale locale) implements ScalarFunction {
  /** Precedes the text in a key. The bytes of ICU's sort key become higher characters. */
  private static final char KEY_SEPARATOR = 1;

  private static final Map<ULocale, Collator> COLLATORS = new ConcurrentHashMap<>();

  enum Operation {
    /** Returns a text whose code points have the collation's order, with ties broken bytewise. */
    ENCODE_KEY,
    /** As {@link #ENCODE_KEY}, for text whose trailing spaces do not count. */
    ENCODE_PADDED_KEY,
    DECODE_KEY,
    LOWER,
    UPPER,
    INITCAP,
    CASEFOLD
  }

  /** Returns null unless {@code collationName} is one of the ICU collations that initdb creates. */
  static @Nullable ULocale findLocale(String collationName) {
    return collationName.equals("unicode") || collationName.endsWith(Locales.SUFFIX)
        ? Locales.BY_NAME.get(collationName)
        : null;
  }

  /** Creates a call with the type of {@code operand}, less the length limit that it may exceed. */
  Expression createCall(Expression operand) {
    Type type = operand.type().withoutModifiers();
    if (type.getScalarType().kind() == TypeKind.NAME) {
      type = type.kind() == TypeKind.ARRAY ? Type.createArray(Type.TEXT) : Type.TEXT;
    }
    return new Expression.Call(this, List.of(operand), type);
  }

  @Override
  public String getName() {
    return operation.name().toLowerCase(Locale.ROOT) + " COLLATE " + locale.toLanguageTag();
  }

  @Override
  public boolean isStrict() {
    return true;
  }

  @Override
  public Volatility getVolatility() {
    return Volatility.IMMUTABLE;
  }

  @Override
  public FailureMode getFailureMode() {
    return FailureMode.NEVER;
  }

  @Override
  public @Nullable Object apply(@Nullable Object[] arguments, EvaluationContext context) {
    return mapValue(arguments[0]);
  }

  private @Nullable Object mapValue(@Nullable Object value) {
    return value instanceof List<?> elements
        ? elements.stream().map(this::mapValue).toList()
        : value instanceof String text ? mapText(text) : null;
  }

  private String mapText(String text) {
    WorkMeter.chargeLoop(text.length());
    return switch (operation) {
      case ENCODE_KEY -> formatSortKey(text) + text;
      case ENCODE_PADDED_KEY -> formatSortKey(Texts.removePadding(text)) + text;
      case DECODE_KEY -> text.substring(text.indexOf(KEY_SEPARATOR) + 1);
      case LOWER -> UCharacter.toLowerCase(locale, text);
      case UPPER -> UCharacter.toUpperCase(locale, text);
      case INITCAP -> UCharacter.toTitleCase(locale, text, null);
      case CASEFOLD -> UCharacter.foldCase(text, !locale.getLanguage().matches("tr|az"));
    };
  }

  /** The sort key's only zero byte ends it, and becomes {@link #KEY_SEPARATOR}. */
  private String formatSortKey(String text) {
    WorkMeter.requireTemporaryBytes(16L * text.length());
    RawCollationKey key =
        COLLATORS
            .computeIfAbsent(locale, _ -> Collator.getInstance(locale).freeze())
            .getRawCollationKey(text, null);
    char[] characters = new char[key.size];
    for (int index = 0; index < key.size; index++) {
      characters[index] = (char) (Byte.toUnsignedInt(key.bytes[index]) + KEY_SEPARATOR);
    }
    return new String(characters);
  }

  /** Loads ICU's data only when a statement uses such a collation. */
  private static final class Locales {
    static final String SUFFIX = "-x-icu";
    static final Map<String, ULocale> BY_NAME = new HashMap<>();

    static {
      BY_NAME.put("unicode", ULocale.ROOT);
      BY_NAME.put("und" + SUFFIX, ULocale.ROOT);
      for (ULocale locale : ULocale.getAvailableLocales()) {
        BY_NAME.put(locale.toLanguageTag() + SUFFIX, locale);
      }
    }
  }
}
