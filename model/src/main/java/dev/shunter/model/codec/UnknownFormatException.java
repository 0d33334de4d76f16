package dev.shunter.model.codec;

import dev.shunter.model.Formats;

/** An encoding has a format version that this release cannot read. */
public final class UnknownFormatException extends IllegalArgumentException {
  UnknownFormatException(String formatName, int formatVersion) {
    super(
        "%s has format version %d, but this release reads versions %d to %d"
            .formatted(formatName, formatVersion, Formats.OLDEST, Formats.NEWEST));
  }
}
