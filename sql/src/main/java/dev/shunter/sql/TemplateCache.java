package dev.shunter.sql;

import com.github.benmanes.caffeine.cache.Cache;
import com.github.benmanes.caffeine.cache.Caffeine;
import dev.shunter.sql.lexer.Fingerprint;
import dev.shunter.sql.parameter.LiteralDependencies;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * The cache of templates, in two levels. The first says which literals of a fingerprint matter; the
 * second holds a template for each combination of what those literals were.
 */
final class TemplateCache {
  /** Weights are rough sizes in bytes. */
  private static final long MAXIMUM_WEIGHT = 64L << 20;

  private static final int ENTRY_WEIGHT = 500;

  private record Shape(String text, TemplateEnvironment environment, Laziness laziness) {}

  private record Variant(
      Shape shape, LiteralDependencies dependencies, List<Object> observations) {}

  private final Cache<Shape, LiteralDependencies> dependenciesByShape =
      Caffeine.newBuilder()
          .executor(Runnable::run)
          .maximumWeight(MAXIMUM_WEIGHT / 4)
          .<Shape, LiteralDependencies>weigher((shape, _) -> ENTRY_WEIGHT + shape.text().length())
          .build();
  private final Cache<Variant, QueryTemplate> templates =
      Caffeine.newBuilder()
          .executor(Runnable::run)
          .maximumWeight(MAXIMUM_WEIGHT)
          .weigher(TemplateCache::estimateWeight)
          .build();

  @Nullable QueryTemplate findTemplate(
      Fingerprint fingerprint, TemplateEnvironment environment, Laziness laziness) {
    Shape shape = new Shape(fingerprint.text(), environment, laziness);
    LiteralDependencies dependencies = dependenciesByShape.getIfPresent(shape);
    return dependencies == null
        ? null
        : templates.getIfPresent(
            new Variant(shape, dependencies, dependencies.observeSlots(fingerprint.slots())));
  }

  /** Adds {@code template}, and returns it or the equal one that another thread has added first. */
  QueryTemplate addTemplate(
      Fingerprint fingerprint,
      TemplateEnvironment environment,
      Laziness laziness,
      LiteralDependencies dependencies,
      QueryTemplate template) {
    Shape shape = new Shape(fingerprint.text(), environment, laziness);
    LiteralDependencies merged =
        dependenciesByShape.asMap().merge(shape, dependencies, LiteralDependencies::mergeWith);
    return templates.get(
        new Variant(shape, merged, merged.observeSlots(fingerprint.slots())), _ -> template);
  }

  private static int estimateWeight(Variant variant, QueryTemplate template) {
    return Math.clamp(
        template.estimateByteCount() + variant.observations().toString().length(),
        0,
        Integer.MAX_VALUE);
  }
}
