package dev.shunter.sql;

import dev.shunter.core.type.Type;
import java.time.ZoneOffset;
import java.util.List;

/** The parts of an {@link AnalysisContext} that a template depends on. */
public record TemplateEnvironment(
    long catalogVersion,
    List<String> searchPath,
    boolean hasFixedOffset,
    boolean isUtc,
    List<Type> parameterTypes,
    boolean hasViewBarriers) {
  /** Returns a key that the environments of all catalog versions share. */
  public TemplateEnvironment withoutCatalogVersion() {
    return new TemplateEnvironment(
        0, searchPath, hasFixedOffset, isUtc, parameterTypes, hasViewBarriers);
  }

  public static TemplateEnvironment extractFrom(AnalysisContext context, boolean hasViewBarriers) {
    return new TemplateEnvironment(
        context.catalog().getVersion(),
        List.copyOf(context.searchPath()),
        context.timeZone().getRules().isFixedOffset(),
        context.timeZone().normalized().equals(ZoneOffset.UTC),
        List.copyOf(context.parameterTypes()),
        hasViewBarriers);
  }
}
