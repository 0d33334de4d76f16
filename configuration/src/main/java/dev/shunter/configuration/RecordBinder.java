package dev.shunter.configuration;

import java.io.IOException;
import java.lang.reflect.Constructor;
import java.lang.reflect.InvocationTargetException;
import java.lang.reflect.ParameterizedType;
import java.lang.reflect.RecordComponent;
import java.lang.reflect.Type;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collection;
import java.util.Collections;
import java.util.Comparator;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Objects;
import java.util.TreeMap;
import java.util.function.BiFunction;
import java.util.function.Consumer;
import org.apache.commons.text.similarity.LevenshteinDistance;
import org.jspecify.annotations.Nullable;
import org.yaml.snakeyaml.nodes.MappingNode;
import org.yaml.snakeyaml.nodes.Node;
import org.yaml.snakeyaml.nodes.NodeTuple;
import org.yaml.snakeyaml.nodes.ScalarNode;
import org.yaml.snakeyaml.nodes.SequenceNode;
import org.yaml.snakeyaml.nodes.Tag;

/**
 * Binds one YAML file to records with snake_case keys, and collects every problem with its line
 * instead of stopping at the first. A method returns null if it recorded a problem.
 */
public final class RecordBinder {
  private record Problem(int line, String text) {}

  public static final int FILE_CHARACTER_LIMIT = 16 << 20;

  private static final char NO_BREAK_SPACE = '\u00a0';

  private final Path file;
  private final Consumer<Path> referenceListener;
  private final ScalarParser scalarParser;
  private final List<Problem> problems = new ArrayList<>();
  private final Map<String, Integer> keyLines = new HashMap<>();
  private final Map<String, String> referenceTexts = new HashMap<>();
  private final Map<String, Path> authorityFiles = new TreeMap<>();
  private final Map<Class<?>, BiFunction<Node, String, @Nullable Object>> customBinders =
      new HashMap<>();

  public RecordBinder(Path file) {
    this(file, _ -> {});
  }

  /**
   * Passes each secret file and {@code authority_file} to {@code referenceListener} before it is
   * read.
   */
  public RecordBinder(Path file, Consumer<Path> referenceListener) {
    this.referenceListener = referenceListener;
    this.file = file;
    scalarParser =
        new ScalarParser(
            Objects.requireNonNull(file.toAbsolutePath().getParent()), referenceListener);
  }

  /** Reads the file into {@code type}, or throws {@link ConfigurationException}. */
  public <T> T bindFile(Class<T> type) {
    String text = YamlFile.readText(file);
    try {
      Object value = bindValue(type, YamlFile.parseNodes(file, text), "");
      throwIfInvalid();
      return type.cast(Objects.requireNonNull(value));
    } catch (ConfigurationException exception) {
      int index = text.indexOf(NO_BREAK_SPACE);
      if (index < 0) {
        throw exception;
      }
      throw new ConfigurationException(
          "%s\n%s:%s: this line has a no-break space (U+00A0), which YAML reads as a letter"
              .formatted(
                  exception.getMessage(), file, text.substring(0, index + 1).lines().count()));
    }
  }

  /**
   * Records a problem of the dotted key {@code path}, at its line or that of its nearest parent.
   * Credentials in a URL that {@code message} quotes are removed.
   */
  public void addProblem(String path, String message) {
    String knownPath = path;
    while (!keyLines.containsKey(knownPath) && !knownPath.isEmpty()) {
      knownPath = knownPath.substring(0, Math.max(0, knownPath.lastIndexOf('.')));
    }
    String redactedMessage = message.replaceAll("://\\S*@", "://***@");
    String prefix = path.isEmpty() ? "" : path + ": ";
    problems.add(new Problem(keyLines.getOrDefault(knownPath, 1), prefix + redactedMessage));
  }

  public void throwIfInvalid() {
    if (!problems.isEmpty()) {
      throw new ConfigurationException(
          problems.stream()
              .sorted(Comparator.comparingInt(Problem::line))
              .map(problem -> file + ":" + problem.line() + ": " + problem.text())
              .toList());
    }
  }

  /** Returns the unexpanded text of each bound value with a {@code ${...}}, by its dotted key. */
  public Map<String, String> getReferenceTexts() {
    return referenceTexts;
  }

  /** Returns the secret files that the bound value of the dotted key {@code path} names. */
  public List<Path> listSecretFiles(String path) {
    return scalarParser.listSecretFiles(referenceTexts.getOrDefault(path, ""));
  }

  /** Returns the text of each readable {@code authority_file} that was bound below {@code path}. */
  List<String> readAuthorityFiles(String path) {
    List<String> texts = new ArrayList<>();
    authorityFiles.forEach(
        (keyPath, authorityFile) -> {
          try {
            if (keyPath.startsWith(path + ".")) {
              texts.add(Files.readString(authorityFile, StandardCharsets.ISO_8859_1));
            }
          } catch (IOException _) {
            // The connector reports the failure if it uses the file.
          }
        });
    return texts;
  }

  void registerBinder(Class<?> type, BiFunction<Node, String, @Nullable Object> binder) {
    customBinders.put(type, binder);
  }

  @Nullable Object bindValue(Type type, Node node, String path) {
    if (type instanceof ParameterizedType generic) {
      Type[] arguments = generic.getActualTypeArguments();
      return generic.getRawType() == Map.class
          ? bindMap(arguments[1], node, path)
          : bindList(arguments[0], node, path);
    }
    Class<?> rawType = (Class<?>) type;
    BiFunction<Node, String, @Nullable Object> customBinder = customBinders.get(rawType);
    if (customBinder != null) {
      return customBinder.apply(node, path);
    }
    if (ScalarParser.isScalar(rawType)) {
      return bindScalar(rawType, node, path);
    }
    return bindMapping(rawType, node, path);
  }

  /** Binds {@code node}, which may have only the keys of {@code recordType}. */
  @Nullable Object bindMapping(Class<?> recordType, Node node, String path) {
    Map<String, Node> entries = readEntries(node, path);
    if (entries == null) {
      return null;
    }
    rejectUnknownKeys(entries.keySet(), getKeys(recordType), path);
    return bindRecord(recordType, entries, path);
  }

  @Nullable Map<String, Node> readEntries(Node node, String path) {
    Map<String, Node> entries = new LinkedHashMap<>();
    if (isAbsent(node)) {
      return entries;
    }
    if (!(node instanceof MappingNode mapping)) {
      addProblem(path, "expected a mapping of keys to values");
      return null;
    }
    for (NodeTuple tuple : mapping.getValue()) {
      if (!(tuple.getKeyNode() instanceof ScalarNode key)) {
        addProblem(path, "a key must be text");
        continue;
      }
      String keyPath = appendKey(path, key.getValue());
      keyLines.putIfAbsent(keyPath, key.getStartMark().getLine() + 1);
      if (entries.putIfAbsent(key.getValue(), tuple.getValueNode()) != null) {
        addProblem(keyPath, "the key is repeated on line " + (key.getStartMark().getLine() + 1));
      }
    }
    return entries;
  }

  static List<String> getKeys(Class<?> recordType) {
    return Arrays.stream(recordType.getRecordComponents()).map(RecordBinder::getKey).toList();
  }

  void rejectUnknownKeys(Collection<String> keys, List<String> knownKeys, String path) {
    for (String key : keys) {
      if (!knownKeys.contains(key)) {
        addProblem(appendKey(path, key), "unknown key; " + suggestAlternative(key, knownKeys));
      }
    }
  }

  static String suggestAlternative(String name, Collection<String> knownNames) {
    LevenshteinDistance distance = LevenshteinDistance.getDefaultInstance();
    return knownNames.stream()
        .min(Comparator.comparingInt(known -> distance.apply(name, known)))
        .filter(known -> distance.apply(name, known) <= 2)
        .map(known -> "did you mean \"" + known + "\"?")
        .orElse("expected one of " + String.join(", ", knownNames));
  }

  /** Binds the entries that {@code type} has components for, and ignores the others. */
  @Nullable Object bindRecord(Class<?> type, Map<String, Node> entries, String path) {
    int previousProblemCount = problems.size();
    RecordComponent[] components = type.getRecordComponents();
    @Nullable Object[] values = new Object[components.length];
    for (int index = 0; index < components.length; index++) {
      String key = getKey(components[index]);
      values[index] = bindComponent(components[index], entries.get(key), appendKey(path, key));
    }
    if (problems.size() > previousProblemCount) {
      return null;
    }
    try {
      Constructor<?> constructor =
          type.getDeclaredConstructor(
              Arrays.stream(components).map(RecordComponent::getType).toArray(Class<?>[]::new));
      constructor.setAccessible(true);
      return constructor.newInstance(values);
    } catch (ReflectiveOperationException exception) {
      if (exception instanceof InvocationTargetException
          && exception.getCause() instanceof IllegalArgumentException cause) {
        addProblem(path, String.valueOf(cause.getMessage()));
        return null;
      }
      throw new IllegalStateException("cannot create " + type, exception);
    }
  }

  private @Nullable Object bindComponent(
      RecordComponent component, @Nullable Node node, String path) {
    if (node == null || isAbsent(node)) {
      return getDefaultValue(component, path);
    }
    Object value = bindValue(component.getGenericType(), node, path);
    if (value instanceof Path authorityFile && getKey(component).equals("authority_file")) {
      authorityFiles.put(path, authorityFile);
      referenceListener.accept(authorityFile);
    }
    Range range = component.getAnnotation(Range.class);
    if (range != null
        && value instanceof Number number
        && (number.doubleValue() < range.minimum() || number.doubleValue() > range.maximum())) {
      addProblem(
          path, "%s is not between %s and %s".formatted(value, range.minimum(), range.maximum()));
    }
    return value;
  }

  private @Nullable Object getDefaultValue(RecordComponent component, String path) {
    Default defaultValue = component.getAnnotation(Default.class);
    if (defaultValue != null) {
      Node node = YamlFile.parseNodes(file, defaultValue.value());
      return bindValue(component.getGenericType(), node, path);
    } else if (component.getAnnotatedType().isAnnotationPresent(Nullable.class)) {
      return null;
    } else if (component.getType() == List.class) {
      return List.of();
    } else if (component.getType() == Map.class) {
      return Map.of();
    } else if (component.getType() == boolean.class) {
      return false;
    }
    addProblem(path, "this key is required");
    return null;
  }

  private @Nullable Object bindScalar(Class<?> type, Node node, String path) {
    if (!(node instanceof ScalarNode scalar)) {
      addProblem(path, "expected a single value; quote it if it starts with [ or {");
      return null;
    }
    if (scalar.getValue().contains("${")) {
      referenceTexts.put(path, scalar.getValue());
    }
    try {
      return scalarParser.parseValue(type, scalar.getValue());
    } catch (IllegalArgumentException exception) {
      addProblem(path, String.valueOf(exception.getMessage()));
      return null;
    }
  }

  private @Nullable Object bindMap(Type valueType, Node node, String path) {
    Map<String, Node> entries = readEntries(node, path);
    if (entries == null) {
      return null;
    }
    Map<String, @Nullable Object> map = new LinkedHashMap<>();
    entries.forEach(
        (key, child) -> map.put(key, bindValue(valueType, child, appendKey(path, key))));
    return Collections.unmodifiableMap(map);
  }

  private @Nullable Object bindList(Type elementType, Node node, String path) {
    if (!(node instanceof SequenceNode sequence)) {
      addProblem(path, "expected a list");
      return null;
    }
    List<@Nullable Object> list = new ArrayList<>();
    for (Node element : sequence.getValue()) {
      String elementPath = path + "[" + list.size() + "]";
      keyLines.put(elementPath, element.getStartMark().getLine() + 1);
      list.add(bindValue(elementType, element, elementPath));
    }
    return Collections.unmodifiableList(list);
  }

  private static boolean isAbsent(Node node) {
    return node.getTag().equals(Tag.NULL);
  }

  private static String appendKey(String path, String key) {
    return path.isEmpty() ? key : path + "." + key;
  }

  /** Returns the name of a record component in snake_case. */
  public static String getKey(RecordComponent component) {
    return component.getName().replaceAll("(?=[A-Z])", "_").toLowerCase(Locale.ROOT);
  }
}
