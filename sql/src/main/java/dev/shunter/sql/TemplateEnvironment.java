package dev.shunter.sql;

import dev.shunter.core.type.Type;
import java.util.List;

/** The parts of an {@link AnalysisContext} that a template depends on. */
record TemplateEnvironment(
    long catalogVersion,
    List<String> searchPath,
    boolean hasFixedOffset,
    List<Type> parameterTypes,
    boolean hasViewBarriers) {
  static TemplateEnvironment extractFrom(AnalysisContext context, boolean hasViewBarriers) {
    return new TemplateEnvironment(
        context.catalog().getVersion(),
        List.copyOf(context.searchPath()),
        context.timeZone().getRules().isFixedOffset(),
        List.copyOf(context.parameterTypes()),
        hasViewBarriers);
  }
}
