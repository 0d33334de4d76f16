package dev.shunter.core.text;

import java.util.Locale;

/** The case mappings of PostgreSQL's locales. */
public enum CaseMapping {
  /** Locale C: only ASCII letters have case. */
  ASCII,
  /** The reference's C.UTF-8, and libc locales: each code point maps to one code point. */
  SIMPLE,
  /** ICU and PG_UNICODE_FAST: the mapping depends on the context, and can change the length. */
  FULL;

  public String toLowerCase(String text) {
    return switch (this) {
      case ASCII -> Texts.toLowerCase(text);
      case SIMPLE -> UnicodeText.toLowerCase(text);
      case FULL -> text.toLowerCase(Locale.ROOT);
    };
  }
}
