package dev.shunter.sql.analyzer;

import com.github.benmanes.caffeine.cache.Cache;
import com.github.benmanes.caffeine.cache.Caffeine;
import dev.shunter.core.catalog.Catalog;
import dev.shunter.core.concurrent.SingleFlight;
import dev.shunter.sql.QueryTemplate;
import dev.shunter.sql.TemplateEnvironment;
import dev.shunter.sql.algebra.Laziness;
import dev.shunter.sql.analyzer.TemplateCompiler.Compiled;
import dev.shunter.sql.lexer.Fingerprint;
import dev.shunter.sql.parameter.LiteralDependencies;
import java.util.List;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * The cache of templates, in two levels. The first says which literals of a fingerprint matter; the
 * second holds a template for each combination of what those literals were. A template outlives a
 * change of the catalog that does not affect it, and so do its plans.
 */
final class TemplateCache {
  /** Weights are rough sizes in bytes. */
  private static final long MAXIMUM_WEIGHT =
      Math.min(128L << 20, Runtime.getRuntime().maxMemory() / 32);

  private static final int ENTRY_WEIGHT = 500;

  private record Shape(String text, TemplateEnvironment environment, Laziness laziness) {}

  /** {@code shape} has no catalog version. */
  private record Variant(
      Shape shape, LiteralDependencies dependencies, List<Object> observations) {}

  private record VersionedVariant(Variant variant, long catalogVersion) {}

  private final Cache<Shape, LiteralDependencies> dependenciesByShape =
      Caffeine.newBuilder()
          .executor(Runnable::run)
          .maximumWeight(MAXIMUM_WEIGHT / 4)
          .<Shape, LiteralDependencies>weigher((shape, _) -> ENTRY_WEIGHT + shape.text().length())
          .build();
  private final Cache<VersionedVariant, Compiled> templates =
      Caffeine.newBuilder()
          .executor(Runnable::run)
          .maximumWeight(MAXIMUM_WEIGHT)
          .weigher(TemplateCache::estimateWeight)
          .build();

  /** The entry of {@link #templates} that was added last for each variant. */
  private final Cache<Variant, Compiled> latestTemplates =
      Caffeine.newBuilder().executor(Runnable::run).weakValues().build();

  private final SingleFlight<Shape> compilations = new SingleFlight<>();

  QueryTemplate getOrCompileTemplate(
      Fingerprint fingerprint,
      TemplateEnvironment environment,
      Laziness laziness,
      Catalog catalog,
      Supplier<Compiled> compiler) {
    Shape shape = new Shape(fingerprint.text(), environment.withoutCatalogVersion(), laziness);
    long version = environment.catalogVersion();
    return compilations.getOrCompute(
        new Shape(fingerprint.text(), environment, laziness),
        () ->
            findVariant(shape, fingerprint) instanceof Variant variant
                    && templates.getIfPresent(new VersionedVariant(variant, version))
                        instanceof Compiled cached
                ? cached.template()
                : null,
        () ->
            addTemplate(
                shape,
                version,
                fingerprint,
                findVariant(shape, fingerprint) instanceof Variant variant
                        && latestTemplates.getIfPresent(variant) instanceof Compiled latest
                        && latest.isValidIn(catalog)
                    ? latest
                    : compiler.get()));
  }

  private @Nullable Variant findVariant(Shape shape, Fingerprint fingerprint) {
    LiteralDependencies dependencies = dependenciesByShape.getIfPresent(shape);
    return dependencies == null
        ? null
        : new Variant(shape, dependencies, dependencies.observeSlots(fingerprint.slots()));
  }

  /** Adds a template, and returns it or the equal one that another thread has added first. */
  private QueryTemplate addTemplate(
      Shape shape, long catalogVersion, Fingerprint fingerprint, Compiled compiled) {
    LiteralDependencies merged =
        dependenciesByShape
            .asMap()
            .merge(shape, compiled.dependencies(), LiteralDependencies::mergeWith);
    Variant variant = new Variant(shape, merged, merged.observeSlots(fingerprint.slots()));
    Compiled added = templates.get(new VersionedVariant(variant, catalogVersion), _ -> compiled);
    latestTemplates.put(variant, added);
    return added.template();
  }

  private static int estimateWeight(VersionedVariant key, Compiled compiled) {
    return Math.clamp(
        compiled.template().estimateByteCount() + key.variant().observations().toString().length(),
        0,
        Integer.MAX_VALUE);
  }
}
