package dev.shunter.configuration;

import dev.shunter.core.connector.ByteSize;
import dev.shunter.pgwire.ScramVerifier;
import java.io.IOException;
import java.math.BigDecimal;
import java.net.URI;
import java.net.URISyntaxException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Objects;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.regex.MatchResult;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;

/**
 * Converts the text of a YAML scalar to the type of its record component. The target type decides,
 * so that a password such as {@code 0123} or {@code no} stays text. No message quotes the text,
 * which may be a secret.
 */
final class ScalarParser {
  private static final Pattern REFERENCE = Pattern.compile("\\$\\$\\{|\\$\\{([^}]*)(}?)");

  private final Path baseDirectory;
  private final Consumer<Path> referenceListener;

  /** A named pipe can be read only once. */
  private final Map<Path, String> secretsByFile = new HashMap<>();

  ScalarParser(Path baseDirectory, Consumer<Path> referenceListener) {
    this.baseDirectory = baseDirectory;
    this.referenceListener = referenceListener;
  }

  static boolean isScalar(Class<?> type) {
    return !type.isRecord() || type == ByteSize.class;
  }

  /** Throws {@code IllegalArgumentException} with the expected form if the text is invalid. */
  Object parseValue(Class<?> type, String rawText) {
    String text =
        REFERENCE.matcher(rawText).replaceAll(match -> Matcher.quoteReplacement(expand(match)));
    if (type == String.class) {
      return text;
    } else if (type == int.class || type == Integer.class) {
      return parseNumber(text, Integer::valueOf, "an integer");
    } else if (type == long.class || type == Long.class) {
      return parseNumber(text, Long::valueOf, "an integer");
    } else if (type == double.class || type == Double.class) {
      return parseNumber(text, value -> new BigDecimal(value).doubleValue(), "a number");
    } else if (type == boolean.class || type == Boolean.class) {
      return parseBoolean(text);
    } else if (type == Path.class) {
      return resolvePath(text);
    } else if (type == URI.class) {
      return parseUri(text);
    } else if (type == Duration.class) {
      return Durations.parse(text);
    } else if (type == ByteSize.class) {
      return ByteSize.parse(text);
    } else if (type == ScramVerifier.class) {
      return ScramVerifier.parse(text);
    } else if (type.isEnum()) {
      return parseEnum(type, text);
    }
    throw new IllegalStateException("configuration records cannot contain " + type);
  }

  /** Returns the file of each {@code ${file:PATH}} in {@code rawText}. */
  List<Path> listSecretFiles(String rawText) {
    return REFERENCE
        .matcher(rawText)
        .results()
        .map(this::findSecretFile)
        .filter(Objects::nonNull)
        .toList();
  }

  private @Nullable Path findSecretFile(MatchResult match) {
    String reference = match.group(1);
    return reference != null && !match.group(2).isEmpty() && reference.startsWith("file:")
        ? resolvePath(reference.substring("file:".length()))
        : null;
  }

  private String expand(MatchResult match) {
    String reference = match.group(1);
    if (reference == null) {
      return "${";
    }
    boolean isClosed = !match.group(2).isEmpty();
    if (isClosed && reference.startsWith("env:")) {
      String name = reference.substring("env:".length());
      String value = System.getenv(name);
      if (value == null) {
        throw new IllegalArgumentException("the environment variable " + name + " is not set");
      }
      return value;
    }
    if (findSecretFile(match) instanceof Path file) {
      return secretsByFile.computeIfAbsent(file, this::readSecretFile);
    }
    throw new IllegalArgumentException(
        "expected ${env:NAME} or ${file:PATH}; write $${ for a literal ${");
  }

  private String readSecretFile(Path file) {
    referenceListener.accept(file);
    try {
      return Files.readString(file).replaceFirst("\\A\uFEFF", "").replaceFirst("[\r\n]+\\z", "");
    } catch (IOException exception) {
      throw new IllegalArgumentException(FileErrors.describeReadFailure(file, exception));
    }
  }

  private Path resolvePath(String text) {
    return baseDirectory.resolve(text).normalize();
  }

  private URI parseUri(String text) {
    if (!text.matches("(?s)[A-Za-z][A-Za-z0-9+.-]+:/.*")) {
      return resolvePath(text).toUri();
    }
    try {
      return new URI(text);
    } catch (URISyntaxException exception) {
      throw new IllegalArgumentException("expected a URI: " + exception.getReason());
    }
  }

  private static Object parseNumber(String text, Function<String, Number> parser, String form) {
    try {
      return parser.apply(text);
    } catch (NumberFormatException _) {
      throw new IllegalArgumentException("expected " + form);
    }
  }

  private static Boolean parseBoolean(String text) {
    return switch (text.toLowerCase(Locale.ROOT)) {
      case "true", "yes", "on" -> true;
      case "false", "no", "off" -> false;
      default -> throw new IllegalArgumentException("expected true or false");
    };
  }

  private static Object parseEnum(Class<?> type, String text) {
    List<String> names =
        Arrays.stream(type.getEnumConstants())
            .map(constant -> ((Enum<?>) constant).name().toLowerCase(Locale.ROOT))
            .toList();
    int index = names.indexOf(text.toLowerCase(Locale.ROOT));
    if (index < 0) {
      throw new IllegalArgumentException("expected one of " + String.join(", ", names));
    }
    return type.getEnumConstants()[index];
  }
}
