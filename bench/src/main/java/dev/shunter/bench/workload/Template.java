package dev.shunter.bench.workload;

import static java.util.Objects.requireNonNull;

import dev.shunter.sandbox.data.Sql;
import dev.shunter.sandbox.support.SandboxException;
import java.time.LocalDate;
import java.time.LocalDateTime;
import java.time.format.DateTimeFormatter;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.SortedMap;
import java.util.SplittableRandom;
import java.util.TreeMap;
import java.util.random.RandomGenerator;
import java.util.regex.Pattern;

/**
 * SQL with placeholders of the form {@code {domain.column}}. Placeholders with the same prefix take
 * their values from the same row; a digit after the domain's name draws another row. Immutable.
 */
public final class Template {
  private static final Pattern PLACEHOLDER =
      Pattern.compile("\\{(([a-z_]+)\\d*)\\.(\\w+)([+-]\\d+)?}");
  private static final Pattern BACKEND_NAME =
      Pattern.compile("\\b(sales|warehouse|events|routes|lake)\\.");
  private static final DateTimeFormatter TIMESTAMP_FORMAT =
      DateTimeFormatter.ofPattern("uuuu-MM-dd HH:mm:ss");

  /**
   * {@code offset} is in days for a date, in hours for a timestamp, and in units for an integer.
   */
  private record Placeholder(String rowName, String domainName, String columnName, int offset) {}

  private final String name;
  private final QueryClass queryClass;
  private final String text;
  private final List<String> textParts;
  private final List<Placeholder> placeholders;
  private final SortedMap<String, String> rowDomainNames = new TreeMap<>();
  private final String boundText;

  public Template(String name, QueryClass queryClass, String text) {
    this.name = name;
    this.queryClass = queryClass;
    this.text = text;
    textParts = List.of(PLACEHOLDER.split(text, -1));
    placeholders =
        PLACEHOLDER
            .matcher(text)
            .results()
            .map(
                match ->
                    new Placeholder(
                        match.group(1),
                        match.group(2),
                        match.group(3),
                        match.group(4) == null ? 0 : Integer.parseInt(match.group(4))))
            .toList();
    placeholders.forEach(
        placeholder -> rowDomainNames.put(placeholder.rowName(), placeholder.domainName()));
    boundText = String.join("?", textParts);
  }

  /** Reads the templates of a resource file. */
  public static List<Template> readTemplates(String fileName, QueryClass queryClass) {
    return SqlScript.readEntries(fileName).stream()
        .map(entry -> new Template(entry.getName(), queryClass, entry.text()))
        .toList();
  }

  public String getName() {
    return name;
  }

  public QueryClass getQueryClass() {
    return queryClass;
  }

  public String getText() {
    return text;
  }

  /** Counts the freight backends that the text names. */
  public int countBackends() {
    return listBackends(boundText).size();
  }

  /** Returns the freight backends that {@code text} names, each once. */
  public static List<String> listBackends(String text) {
    return BACKEND_NAME.matcher(text).results().map(match -> match.group(1)).distinct().toList();
  }

  /**
   * Returns a query with literals, whose values depend only on the seed and the template's name.
   */
  public Query createFixedQuery(ParameterDomains domains, long seed) {
    return createQuery(domains, new SplittableRandom(31 * seed + name.hashCode()), false);
  }

  void validatePlaceholders(ParameterDomains domains) {
    for (Placeholder placeholder : placeholders) {
      List<String> columnNames = domains.getDomain(placeholder.domainName()).columnNames();
      if (!columnNames.contains(placeholder.columnName())) {
        throw new SandboxException(
            "template %s: domain %s has no column %s, only %s"
                .formatted(name, placeholder.domainName(), placeholder.columnName(), columnNames));
      }
    }
  }

  /** Draws parameter values, and binds them or writes them as literals. */
  public Query createQuery(ParameterDomains domains, RandomGenerator random, boolean isBound) {
    return createQuery(domains, random, isBound, new HashMap<>());
  }

  /** Uses the domains' rows that {@code rows} has by name, and adds those that it draws. */
  Query createQuery(
      ParameterDomains domains,
      RandomGenerator random,
      boolean isBound,
      Map<String, Object[]> rows) {
    // Drawing in the order of names gives equivalent templates the same values.
    rowDomainNames.forEach(
        (rowName, domainName) ->
            rows.computeIfAbsent(rowName, _ -> domains.drawRow(domainName, random)));
    List<Object> values = new ArrayList<>(placeholders.size());
    for (Placeholder placeholder : placeholders) {
      ParameterDomains.Domain domain = domains.getDomain(placeholder.domainName());
      Object[] row = requireNonNull(rows.get(placeholder.rowName()));
      values.add(
          switch (row[domain.columnNames().indexOf(placeholder.columnName())]) {
            case LocalDate date -> date.plusDays(placeholder.offset());
            case LocalDateTime time -> time.plusHours(placeholder.offset());
            case Long number -> number + placeholder.offset();
            case Integer number -> number + placeholder.offset();
            case Object value -> value;
          });
    }
    if (isBound) {
      return new Query(name, queryClass, boundText, values);
    }
    StringBuilder literalText = new StringBuilder(textParts.getFirst());
    for (int index = 0; index < values.size(); index++) {
      literalText.append(formatLiteral(values.get(index))).append(textParts.get(index + 1));
    }
    return new Query(name, queryClass, literalText.toString(), List.of());
  }

  public static String formatLiteral(Object value) {
    return switch (value) {
      case LocalDate date -> "DATE '" + date + "'";
      case LocalDateTime time -> "TIMESTAMP '" + TIMESTAMP_FORMAT.format(time) + "'";
      case Number number -> number.toString();
      default -> Sql.quoteLiteral(value);
    };
  }
}
