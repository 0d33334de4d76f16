package dev.shunter.sql;

import dev.shunter.core.type.Type;
import java.time.ZoneOffset;
import java.util.List;

/** The parts of an {@link AnalysisContext} that a template depends on, besides its relations. */
public record TemplateEnvironment(
    long connectorGeneration,
    List<String> searchPath,
    boolean hasFixedOffset,
    boolean isUtc,
    List<Type> parameterTypes,
    boolean hasViewBarriers) {
  public static TemplateEnvironment extractFrom(AnalysisContext context, boolean hasViewBarriers) {
    return new TemplateEnvironment(
        context.catalog().getConnectorGeneration(),
        List.copyOf(context.searchPath()),
        context.timeZone().getRules().isFixedOffset(),
        context.timeZone().normalized().equals(ZoneOffset.UTC),
        List.copyOf(context.parameterTypes()),
        hasViewBarriers);
  }
}
