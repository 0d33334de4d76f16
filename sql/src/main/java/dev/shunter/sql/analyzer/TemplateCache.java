package dev.shunter.sql.analyzer;

import com.github.benmanes.caffeine.cache.Cache;
import com.github.benmanes.caffeine.cache.Caffeine;
import dev.shunter.core.catalog.Catalog;
import dev.shunter.core.concurrent.SingleFlight;
import dev.shunter.sql.QueryTemplate;
import dev.shunter.sql.TemplateEnvironment;
import dev.shunter.sql.algebra.Laziness;
import dev.shunter.sql.lexer.Fingerprint;
import dev.shunter.sql.parameter.LiteralDependencies;
import java.util.List;
import java.util.Objects;
import java.util.function.Supplier;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * The cache of templates, in two levels. The first says which literals of a fingerprint matter; the
 * second holds the templates for each combination of what those literals were. A template serves
 * every catalog that has the relations that it was compiled with.
 */
final class TemplateCache {
  /** Weights are rough sizes in bytes. */
  private static final long MAXIMUM_WEIGHT =
      Math.min(128L << 20, Runtime.getRuntime().maxMemory() / 32);

  private static final int ENTRY_WEIGHT = 500;

  /** Sessions can have different temporary relations of one name. */
  private static final int MAXIMUM_CATALOG_COUNT = 32;

  private record Shape(String text, TemplateEnvironment environment, Laziness laziness) {}

  private record Variant(
      Shape shape, LiteralDependencies dependencies, List<Object> observations) {}

  private final Cache<Shape, LiteralDependencies> dependenciesByShape =
      Caffeine.newBuilder()
          .executor(Runnable::run)
          .maximumWeight(MAXIMUM_WEIGHT / 4)
          .<Shape, LiteralDependencies>weigher((shape, _) -> ENTRY_WEIGHT + shape.text().length())
          .build();
  private final Cache<Variant, List<QueryTemplate>> templates =
      Caffeine.newBuilder()
          .executor(Runnable::run)
          .maximumWeight(MAXIMUM_WEIGHT)
          .weigher(TemplateCache::estimateWeight)
          .build();

  private final SingleFlight<Shape> compilations = new SingleFlight<>();

  QueryTemplate getOrCompileTemplate(
      Fingerprint fingerprint,
      TemplateEnvironment environment,
      Catalog catalog,
      Laziness laziness,
      Supplier<TemplateCompiler.Compiled> compiler) {
    Shape shape = new Shape(fingerprint.text(), environment, laziness);
    return compilations.getOrCompute(
        shape,
        () -> findTemplate(shape, fingerprint, catalog),
        () -> addTemplate(shape, fingerprint, catalog, compiler.get()));
  }

  private @Nullable QueryTemplate findTemplate(
      Shape shape, Fingerprint fingerprint, Catalog catalog) {
    LiteralDependencies dependencies = dependenciesByShape.getIfPresent(shape);
    List<QueryTemplate> candidates =
        dependencies == null
            ? null
            : templates.getIfPresent(
                new Variant(shape, dependencies, dependencies.observeSlots(fingerprint.slots())));
    if (candidates == null) {
      return null;
    }
    if (findVerifiedTemplate(candidates, catalog) instanceof QueryTemplate verified) {
      return verified;
    }
    for (QueryTemplate candidate : candidates) {
      if (candidate.getCatalogDependencies().holdIn(catalog)) {
        return candidate;
      }
    }
    return null;
  }

  private static @Nullable QueryTemplate findVerifiedTemplate(
      List<QueryTemplate> candidates, Catalog catalog) {
    for (QueryTemplate candidate : candidates) {
      if (candidate.getCatalogDependencies().isVerifiedIn(catalog)) {
        return candidate;
      }
    }
    return null;
  }

  /** Adds a template, and returns it or the equal one that another thread has added first. */
  private QueryTemplate addTemplate(
      Shape shape, Fingerprint fingerprint, Catalog catalog, TemplateCompiler.Compiled compiled) {
    LiteralDependencies merged =
        dependenciesByShape
            .asMap()
            .merge(shape, compiled.dependencies(), LiteralDependencies::mergeWith);
    List<QueryTemplate> candidates =
        templates
            .asMap()
            .merge(
                new Variant(shape, merged, merged.observeSlots(fingerprint.slots())),
                List.of(compiled.template()),
                (existing, added) ->
                    findVerifiedTemplate(existing, catalog) != null
                        ? existing
                        : Stream.concat(added.stream(), existing.stream())
                            .limit(MAXIMUM_CATALOG_COUNT)
                            .toList());
    return Objects.requireNonNullElse(
        findVerifiedTemplate(candidates, catalog), compiled.template());
  }

  private static int estimateWeight(Variant variant, List<QueryTemplate> candidates) {
    return Math.clamp(
        candidates.stream().mapToLong(QueryTemplate::estimateByteCount).sum()
            + variant.observations().toString().length(),
        0,
        Integer.MAX_VALUE);
  }
}
