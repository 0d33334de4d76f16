package dev.shunter.core.catalog;

import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * A named SELECT statement, which the binder expands like a subquery. The cluster stores a created
 * view as the JSON of this record.
 *
 * @param creation null for a view of the configuration
 * @param isSecurityBarrier whether the view keeps its omitted rows from the expressions of a reader
 *     who lacks grants on its tables
 * @param comments by column name; the empty name stands for the view itself
 */
public record View(
    String schema,
    String name,
    String definition,
    @Nullable Creation creation,
    boolean isSecurityBarrier,
    Map<String, String> comments) {
  public static final String TEMPORARY_SCHEMA = "pg_temp";

  /**
   * What CREATE VIEW fixes, so that the definition means the same for every reader and after tables
   * gain columns.
   *
   * @param owner the user whose grants the definition uses
   * @param timeMicros the instant of literals such as {@code 'today'}
   * @param isDayFirst whether DateStyle was DMY
   */
  public record Creation(
      String owner,
      List<String> columnNames,
      List<String> searchPath,
      List<Dependency> dependencies,
      String timeZone,
      long timeMicros,
      boolean isDayFirst) {
    /** Part of a template's fingerprint, so it prints as in earlier releases. */
    @Override
    public String toString() {
      return "Creation[owner=%s, columnNames=%s, searchPath=%s, dependencies=%s, timeZone=%s, timeMicros=%s%s]"
          .formatted(
              owner,
              columnNames,
              searchPath,
              dependencies,
              timeZone,
              timeMicros,
              isDayFirst ? ", DMY" : "");
    }

    public Creation withOwner(String newOwner) {
      return new Creation(
          newOwner, columnNames, searchPath, dependencies, timeZone, timeMicros, isDayFirst);
    }

    public Creation withDependencies(List<Dependency> newDependencies) {
      return new Creation(
          owner, columnNames, searchPath, newDependencies, timeZone, timeMicros, isDayFirst);
    }

    public @Nullable Dependency findDependency(String schema, String name) {
      return dependencies.stream()
          .filter(each -> each.schema().equals(schema) && each.name().equals(name))
          .findFirst()
          .orElse(null);
    }
  }

  /**
   * A relation that a definition names, with the columns that it had.
   *
   * @param tableId set for a {@link Table.Created} table
   * @param inferredTypes by name, the type names of the inferred columns that could still widen;
   *     null in a view that an earlier release stored
   */
  public record Dependency(
      String schema,
      String name,
      List<String> columnNames,
      @Nullable String tableId,
      @Nullable Map<String, String> inferredTypes) {
    public Dependency(String schema, String name, List<String> columnNames) {
      this(schema, name, columnNames, null, null);
    }

    /** Part of a template's fingerprint, so it prints as in earlier releases. */
    @Override
    public String toString() {
      return "Dependency[schema=%s, name=%s, columnNames=%s]".formatted(schema, name, columnNames);
    }
  }

  public View(
      String schema,
      String name,
      String definition,
      @Nullable Creation creation,
      boolean isSecurityBarrier) {
    this(schema, name, definition, creation, isSecurityBarrier, Map.of());
  }

  /** Creates a security barrier. */
  public View(String schema, String name, String definition, @Nullable Creation creation) {
    this(schema, name, definition, creation, true);
  }

  /** Creates a security barrier of the configuration. */
  public View(String schema, String name, String definition) {
    this(schema, name, definition, null);
  }

  public View withSecurityBarrier(boolean isEnabled) {
    return new View(schema, name, definition, creation, isEnabled, comments);
  }

  public View withName(String newName) {
    return new View(schema, newName, definition, creation, isSecurityBarrier, comments);
  }

  public View withDefinition(String newDefinition, Creation newCreation) {
    return new View(schema, name, newDefinition, newCreation, isSecurityBarrier, comments);
  }

  public View withComments(Map<String, String> newComments) {
    return new View(schema, name, definition, creation, isSecurityBarrier, newComments);
  }

  /** Returns {@code searchPath} with the schemas that precede it unless it lists them. */
  public static List<String> completeSearchPath(List<String> searchPath) {
    return Stream.concat(
            Stream.of(TEMPORARY_SCHEMA, "pg_catalog").filter(each -> !searchPath.contains(each)),
            searchPath.stream())
        .toList();
  }

  /** Part of a template's fingerprint, so a configured view prints as in release 0.1.0. */
  @Override
  public String toString() {
    return "View[schema=%s, name=%s, definition=%s]%s%s"
        .formatted(
            schema,
            name,
            definition,
            Objects.toString(creation, ""),
            isSecurityBarrier ? "" : "security_barrier=false");
  }
}
