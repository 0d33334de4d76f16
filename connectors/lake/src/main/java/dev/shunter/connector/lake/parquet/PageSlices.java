package dev.shunter.connector.lake.parquet;

import dev.hardwood.internal.reader.Page;
import java.util.Arrays;
import org.jspecify.annotations.Nullable;

/** Copies a part of a decoded page, so that the rest can be collected. */
final class PageSlices {
  private PageSlices() {}

  /** Returns the values and levels of {@code page} from {@code start} and before {@code end}. */
  static Page slicePage(Page page, int start, int end) {
    int[] definitionLevels = sliceLevels(page.definitionLevels(), start, end);
    int[] repetitionLevels = sliceLevels(page.repetitionLevels(), start, end);
    int maximumLevel = page.maxDefinitionLevel();
    return switch (page) {
      case Page.BooleanPage typed ->
          new Page.BooleanPage(
              Arrays.copyOfRange(typed.values(), start, end),
              definitionLevels,
              repetitionLevels,
              maximumLevel,
              end - start);
      case Page.IntPage typed ->
          new Page.IntPage(
              Arrays.copyOfRange(typed.values(), start, end),
              definitionLevels,
              repetitionLevels,
              maximumLevel,
              end - start);
      case Page.LongPage typed ->
          new Page.LongPage(
              Arrays.copyOfRange(typed.values(), start, end),
              definitionLevels,
              repetitionLevels,
              maximumLevel,
              end - start);
      case Page.FloatPage typed ->
          new Page.FloatPage(
              Arrays.copyOfRange(typed.values(), start, end),
              definitionLevels,
              repetitionLevels,
              maximumLevel,
              end - start);
      case Page.DoublePage typed ->
          new Page.DoublePage(
              Arrays.copyOfRange(typed.values(), start, end),
              definitionLevels,
              repetitionLevels,
              maximumLevel,
              end - start);
      case Page.ByteArrayPage typed ->
          new Page.ByteArrayPage(
              Arrays.copyOfRange(typed.values(), start, end),
              definitionLevels,
              repetitionLevels,
              maximumLevel,
              end - start);
    };
  }

  private static int @Nullable [] sliceLevels(int @Nullable [] levels, int start, int end) {
    return levels == null ? null : Arrays.copyOfRange(levels, start, end);
  }
}
